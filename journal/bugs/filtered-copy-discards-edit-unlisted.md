# A value that a filtered copy skipped was listed nowhere

**Found by** an independent, model-run test of migrations.

**Symptom.** A late value of a moved and dropped column was in no table and in no list.

**Cause.** The detector checked only targets in the same row.

**Fix.** `DiscardedWriteSearch` replaces each late value and runs the file again; see [listing by experiment](../listing-by-experiment.md).

**Cost.** At least one more run of the file after each correction. A late value that only removes its row from a filtered copy is listed too.

**Tests.** `tests/system/corrections/filtered_copy_discards_edit_unlisted.py`, `DiscardedWriteSearchTest`.
