# Half of a transaction with nested savepoints committed

**Found by** an independent, model-run test of the fixes for clients and clocks.

**Symptom.** After a rollback by SQLite and a failed `ROLLBACK TO` of an inner savepoint, the next INSERT committed alone.

**Cause.** Any RELEASE or ROLLBACK TO ended the expected transaction.

**Fix.** Only one that names the outermost savepoint does.

**Cost.** None measured.

**Tests.** `repro/clients/nested_savepoint_half_transaction.py`.
