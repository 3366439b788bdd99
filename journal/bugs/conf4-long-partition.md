# A partition counted as contact with the fleet

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** After two pairs of depots had been apart for two weeks, writes that lost to the other side were not listed.
- **Cause:** A site that reached a depot with any neighbor was assumed to have all delivered writes.
- **Fix:** `CompletenessTracker` computes up to when a depot has the entries of every other depot, from the heads of neighbors and of gossiped statuses. Devices get that time in `ReportReply`, and their edits state it when it lags.
- **Cost:** While an unrevoked depot is unreachable, writes made since then are `undetermined` if they are replaced after collection.
- **Test:** `CompletenessTrackerTest`, `CollectedConflictTest`, `repro/history/long_partition_hides_conflicts.py`.
