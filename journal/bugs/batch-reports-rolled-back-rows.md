# A failed batch misreported its stored entries

**Found by** an independent, model-run test of the clients.

**Symptom.** An auto-commit batch reported entries as successful that a deferred foreign key or `RAISE(ROLLBACK)` had undone.
After the connection had used a TEMP table, it reported no entry although it had stored two.

**Cause.** The driver ran a prepared batch in one transaction of its own, and guessed from the error code whether that had committed.

**Fix.** Each entry commits before it is counted, as in plain sqlite-jdbc, and every prepared batch fails with a `BatchUpdateException`.
Keeping one transaction and repeating its entries after a rollback was rejected: after a commit whose outcome is unknown, that stores rows twice.

**Cost.** One fsync for each entry of a batch in auto-commit mode. A batch in a transaction is unchanged.

**Tests.** `FailedBatchTest`, which compares generated batches with plain SQLite; `batch_reports_rolled_back_rows.py`, `batch_omits_committed_rows.py`.
