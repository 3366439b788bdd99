# A changed result hid a discarded write

**Found by** an independent, model-run review of the correction code.

**Symptom.** A late write that the file overwrote was unlisted if another late edit changed the same result.

**Cause.** Any change of the cell counted as the effect of the write, and so did every NULL.

**Fix.** `DiscardedWriteSearch` replaces each late value and runs the file again; see [listing by experiment](../listing-by-experiment.md).

**Cost.** At least one more run of the file after each correction.

**Tests.** `tests/system/corrections/changed_result_hides_discarded_write.py`, `DiscardedWriteSearchTest`.
