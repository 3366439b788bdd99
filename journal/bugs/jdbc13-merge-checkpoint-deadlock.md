# jdbc13: a page merge deadlocked with a blocking checkpoint

- **Found by:** an independent, model-run test of storage.
- **Symptom:** Every save waited for the checkpoint's busy timeout.
- **Cause:** `SqlChangeRecorder` waited for the write lock while it held the snapshot pin. Online migrations did the same.
- **Fix:** Both use `WriteLocks.beginWithPinnedSnapshot`, which aborts to the SQL writer when a checkpoint holds the lock.
- **Cost:** That merge is planned twice.
- **Tests:** `LockTest.releasesSnapshotForBlockingCheckpoint`; `repro/storage/checkpoint_deadlock.py`.
