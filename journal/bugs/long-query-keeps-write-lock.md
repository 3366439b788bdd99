# A slow query kept the write lock (bound6)

**Found by** an independent, model-run test of the clients.

**Symptom.** With auto-commit off, one aggregate query blocked all saves until it ended.

**Cause.** The lease's timer needs the connection, which the running statement holds.

**Fix.** A progress handler stops the query when the lease is due. It runs again on the same snapshot without the lock, which costs up to two seconds and calls its functions again. Releasing the lock inside the handler was rejected, because SQLite forbids statements there. A query that is slow after its first row cannot be repeated, and remains (client52).

**Tests.** `long_query_keeps_write_lock.py`; `TransactionTest.slowPreparedQueryReleasesLockAndKeepsItsSnapshot`.
