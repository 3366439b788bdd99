# A row that a late REPLACE revived lacked its computed columns

**Found by** an independent, model-run test of migrations.

**Symptom.** After a DELETE on the new schema and a later offline REPLACE, the computed columns were NULL.

**Cause.** The DELETE hides the cells of the migration and of its corrections, and the shadow replica never sees it.

**Fix.** `RevivedRows` merges such DELETEs into the rows from which the difference is computed. The first attempt looked only at the rows of the current run, which missed a DELETE that arrives after the correction; the review now asks for a run.

**Cost.** Each review reads the clock of every late row.

**Tests.** `tests/system/corrections/revived_row_lacks_corrected_values.py`, `CorrectedRowTest`, `CorrectedRowHistoryTest`.
