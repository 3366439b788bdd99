# `commit()` failed although it had committed

**Found by** an independent, model-run test of the clients.

**Symptom.** On an interrupted thread `commit()` threw, `rollback()` succeeded, and the row replicated.

**Cause.** The driver verified the WAL's checksums after COMMIT, through a FileChannel, which an interrupt closes.

**Fix.** The WAL is read through a RandomAccessFile. A transaction that begins with the write lock now verifies it at its start, so no I/O
error or timeout can follow its commit. One that begins without the lock (BEGIN DEFERRED, SAVEPOINT, or auto-commit beside a TEMP or
attached database) cannot know the frames that precede its own, and still verifies afterwards.

**Cost.** One more read of the wal-index header per transaction; not measured.

**Tests.** `CallSequenceTest`; `repro/clients/interrupted_commit.py`.
