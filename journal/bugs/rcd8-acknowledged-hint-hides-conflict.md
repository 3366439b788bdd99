# An acknowledged hint hid a later conflict of its DELETE (rcd8)

- **Found by** an independent, model-run test of a fleet's record against the promises.
- **Symptom.** `review --acknowledge` ran while a DELETE had a `duplicate_rows` hint. That DELETE later lost to a REPLACE, and no list or count had it.
- **Cause.** An acknowledgement names a write, and the conflict replaces the hint under the same key.
- **Fix.** Invariant: an acknowledgement hides only a write that was listed as lost. That of a hint has its own column id, and the upgrade converts those of 0.4.0.
- **Rejected on paper.** Deleting the acknowledgement in the merge: both merge writers would have to write that table.
- **Cost.** A stored value changes. The upgrade cannot recognize a conflict that had already replaced its hint.
- **Test.** `conflicts/acknowledged_hint_hides_later_conflict.py`. The conversion was checked once, with release 0.4.0.
