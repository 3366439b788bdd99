# A transaction that had only read stopped sync

**Problem.** With auto-commit off, the driver began every transaction IMMEDIATE. An application that committed, ran a SELECT and
idled kept the write lock. A seal needs that lock, so the committed edit stayed unsent, and `sync` hung without a message.

| Option | Result |
|---|---|
| Begin deferred | Not built. SQLite fails the first write after any other commit, and sync commits several times a second |
| Push without the lock | Not built. A seal fixes timestamps and must be durable in `data.db` before the push |
| Release the lock, and fail the write after any commit | Not built. The seal for which the lock was released is such a commit |
| Release the lock, keep the snapshot, and repeat the queries before the first write | Chosen |

`WriteLockLease` releases the lock two seconds after the transaction began, by age and not by idleness, because a refresh loop is never
idle. `ROLLBACK; BEGIN` under an unfinished query keeps the snapshot. `ReadSet` records SQL and parameters only, so a short transaction
hashes nothing. The price is that a slow read-modify-write can now fail with SQL state 40001.

**Naming the lock.** The blocked worker is also the one that builds a Hello and a status, and the problem cannot be stored in the locked
file. So a device reports it over a second connection (`LockReportSession`), and `status` probes the lock itself, which delays it by
two seconds while one is held. A marker file would have outlived a killed process.

**Generated keys** (jdbc59, jdbc60). The source of the key was selected when a statement was prepared, and again in `getGeneratedKeys()`.
Neither is the schema on which the insert ran. It is now selected inside the insert's transaction, if the schema cookie has changed.

**Tests.** `TransactionTest`, `StatementTest`; `tests/system/driver/push_beside_idle_reader.py` and `blocking_lock_is_named.py`.
