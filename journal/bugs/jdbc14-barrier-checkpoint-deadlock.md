# jdbc14: a write deadlocked with a blocking checkpoint

- **Found by:** an independent, model-run test of storage.
- **Symptom:** An INSERT on a connection with a TEMP table waited for its whole `busyTimeout`.
- **Cause:** It held `RestartBarrier`'s read transaction while it waited for the write lock. The checkpoint held that lock and waited for the reader.
- **Fix:** `BarrierBusyHandler` suspends the barrier while a checkpoint runs, and sets it again before SQLite retries. A barrier that is not effective yet is also released between attempts. Retrying the statement instead would repeat part of a batch.
- **Cost:** One pragma query per write that does not begin with the lock. Not timed.
- **Tests:** `LockTest.releasesSnapshotForBlockingCheckpoint`; `repro/storage/driver_checkpoint_deadlock.py`.
