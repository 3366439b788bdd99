# A row that was deleted and inserted offline lost its computed columns

**Found by** an independent, model-run test of migrations.

**Symptom.** Every column that a corrected file computes was NULL in such a row on every site, and nothing was listed.

**Cause.** The correction's cells were dated at the migration, before the row's DELETE, which hides earlier cells.

**Fix.** `CorrectionBuilder` dates every cell after the row's last DELETE.

**Cost.** None.

**Tests.** `tests/system/corrections/reinserted_row_loses_correction.py`, `CorrectedRowHistoryTest`.
