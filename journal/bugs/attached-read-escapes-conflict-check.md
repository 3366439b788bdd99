# A changed attached database caused no 40001 (client10)

**Found by** an independent, model-run test of the clients.

**Symptom.** After the lock's release, a write based on a stale row of an attached database committed.

**Cause.** `WriteLockLease` kept the snapshot of, and compared the version of, only the main database.

**Fix.** It does both for every attached database. So a slow transaction keeps a read lock on each.

**Tests.** `attached_read_escapes_conflict_check.py`.
