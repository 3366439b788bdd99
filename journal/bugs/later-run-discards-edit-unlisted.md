# An edit that a later run discarded was unlisted

**Found by** an independent, model-run test of migrations.

**Symptom.** A late line was deleted by the correction of another laptop's cancellation, and its author was not told.

**Cause.** Each run examined only its own edits.

**Fix.** `DiscardedWriteSearch` replaces each late value and runs the file again; see [listing by experiment](../listing-by-experiment.md). Each pass tests every late write.

**Cost.** At least one more run of the file after each correction.

**Tests.** `tests/system/corrections/later_run_discards_edit_unlisted.py`, `DiscardedWriteSearchTest`.
