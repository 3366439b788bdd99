# Closing a connection that waited to write left the write lock held

**Found by** an independent, model-run test of the fix that [keeps the write lock](../keeping-the-write-lock.md). That fix caused it.

**Symptom.** A second thread closed a connection whose INSERT waited for the write lock. Other processes then failed with "database is locked" for as long as another connection stayed open.

**Cause.** The close ran between `BEGIN IMMEDIATE` and `WriteLockKeeper.keepLock`, so the keeper locked for a closed connection.

**Fix.** `ConnectionLocks` checks that the connection is open, keeps the lock and releases it under the monitor with which sqlite-jdbc closes the connection.

**Test.** `close_of_waiting_writer_keeps_write_lock.py`.
