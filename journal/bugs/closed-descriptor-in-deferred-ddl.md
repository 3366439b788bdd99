# A deferred transaction that changes no row can overwrite another commit (open1, open)

**Found by** an independent, model-run test of the fix that [keeps the write lock](../keeping-the-write-lock.md). The bug is older than that fix.

**Symptom.** The application read `data.db-shm` during the commit of `BEGIN DEFERRED; CREATE TABLE local_draft`. Another process's confirmed INSERT was lost, and the driver reported "may or may not be stored".

**Cause.** The driver's only proof that a deferred transaction holds the write lock is a changed row. By reading, `ANALYZE` and `PRAGMA user_version` are affected too.

**No fix was attempted.** Successful DDL is no proof, because `IF NOT EXISTS` can skip the write, and a wrong guess [blocks every writer](deferred-temp-write-keeps-write-lock.md).
Comparing `schema_version` needs an earlier read, after which the transaction cannot wait for the lock. `sqlite3_txn_state` would decide it. `BEGIN`, `BEGIN IMMEDIATE` and `setAutoCommit(false)` are not affected.

**Test.** `closed_descriptor_in_deferred_ddl.py`, an expected failure.
