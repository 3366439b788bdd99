# An equal value elsewhere hid a discarded edit

**Found by** an independent, model-run test of migrations.

**Symptom.** A late write of a deleted row was unlisted if the correction wrote the same value to any other cell.

**Cause.** Equal values counted as evidence that the file had moved the value.

**Fix.** `DiscardedWriteSearch` replaces each late value and runs the file again; see [listing by experiment](../listing-by-experiment.md).

**Cost.** At least one more run of the file after each correction.

**Tests.** `tests/system/corrections/equal_value_hides_discarded_edit.py`, `DiscardedWriteSearchTest`.
