# A write that reached the fleet late lost without an entry (list1, list2)

- **Found by** an independent, model-run test of core replication.
- **Symptom.** A winner whose site had collected its clocks counted as having seen a write that it lacked: a restored depot had regained it from a third laptop after two weeks, or its author had been offline and then lost `data.db`.
- **Cause.** Only the author's file said when a write was delivered. A receipt does not show that the depot kept the write, and a new file has no offline periods.
- **Fix.** A depot's log already stores when each record arrived. A laptop that was out of contact asks for that with its receipts, and a search for lost writes returns it. Treating each such write as late was rejected, because it would list every old write that was replaced knowingly. A depot's own writes are [list30](list30-regained-own-write.md), as is a depot on 0.4.0.
- **Cost.** Up to 1,000 receipts in the first Hello after two days. A packed record spans at most a day. A depot that has itself received a write over a week late, such as a new one, can cause an `undetermined` entry.
- **Tests.** `conflicts/relayed_write_loses_unlisted.py`, `conflicts/lost_file_omits_offline_conflict.py`, `CollectedConflictTest`.
