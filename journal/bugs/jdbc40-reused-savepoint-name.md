# Half of a transaction committed if savepoints shared a name

**Found by** an independent, model-run test of the memory and driver fixes.

**Symptom.** After SQLite's rollback, `ROLLBACK TO step` ended the expected transaction although it meant the inner savepoint.

**Cause.** The driver knew only the outermost name.

**Fix.** It keeps the stack of names.

**Cost.** None measured.

**Tests.** `repro/regressions/reused_savepoint_name_half_transaction.py`.
