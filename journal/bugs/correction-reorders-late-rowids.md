# A correction kept the older of two late rows

**Found by** an independent, model-run test of migrations and corrections.

**Symptom.** A file that keeps `max(rowid)` of each group deleted the newer of two late readings, in a table with a text key.

**Cause.** A merge stores rows in key order, so their hidden rowids did not follow their INSERTs.

**Fix.** Before each execution, `LateRowOrder` moves the late rows above all others, in the order of their INSERTs. It reads the row clocks, so the order of arrival does not matter. Rows that headquarters had merged before the migration keep their rowids.

**Cost.** One scan of the row clocks of each used table with a hidden rowid, and two updates of each late row, per execution.

**Tests.** `corrections/correction_reorders_late_rowids.py`, `PublishedKeyTest`.
