# A write is unlisted if the late edit that replaces it is saved twice

- **Found by** an independent, model-run pilot of five weeks.
- **Symptom.** Ana overwrites Ben's value of a moved column unseen, and writes it again before headquarters has corrected her first edit. No list has Ben's value.
- **Cause.** The run compared the write only with the final winner, which names Ana's first edit.
- **Fix.** `ReplacedWrites` lists a replaced write unless an edit of the run, or the row clock, shows that it was seen.
- **Cost.** A run with such a write reads its edits twice more. By reading, a late write is listed needlessly if the edit that had seen it reached headquarters first and was replaced since.
- **Tests.** `corrections/repeated_late_write_hides_lost_write.py`, `ReplacedWritesTest`.
