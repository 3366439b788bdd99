# A deferred write of a TEMP table left the write lock held

**Found by** an independent, model-run test of the fix that [keeps the write lock](../keeping-the-write-lock.md). That fix caused it.

**Symptom.** After `CREATE TABLE "temp"."selection"` and a deferred transaction that wrote only this table, other processes failed with "database is locked" while the application was idle.

**Cause.** The driver inferred TEMP tables from the SQL text, and missed a quoted schema name. It took the changed row as proof of the write lock on `data.db`. The downgrade then created a POSIX lock that SQLite never released.

**Fix.** The driver adds its lock only while SQLite's connection holds the write lock. Before it takes a changed row as proof, it asks SQLite whether a TEMP table or an attached database exists.
The text alone cannot tell: `ANALYZE temp` also creates a table. The check of the text now accepts quotes, for a statement that drops the last TEMP table.
A failed query that ends the transaction releases the lock too. If the failure comes after the first row, the lock lasts until the application ends the transaction.

**Cost.** One query for each deferred transaction that changes rows. Not measured.

**Tests.** `deferred_temp_write_keeps_write_lock.py`; `LockTest.takesNoWriteLockForDeferredTempWrite`.
