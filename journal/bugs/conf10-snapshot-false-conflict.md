# A snapshot showed a knowingly replaced write as overwritten

- **Found by:** an independent, model-run test of plain use.
- **Symptom:** A write that the log would not list was `overwritten` after a snapshot.
- **Cause:** The row clock kept only the replaced time of the winner, whose author had seen nothing.
- **Fix:** `ReplacedTimes` gives the winning cell or DELETE in a row clock the latest time that any losing cell had replaced. Making every conflict of a snapshot `undetermined` was rejected, because it loses the kind of the real ones.
- **Cost:** One more pass over the cells of each merged row that has a clock; not measured. Clocks that 0.2.0 merged stay as they are.
- **Test:** `ConflictTest`, `repro/usage/snapshot_lists_false_conflict.py`.
