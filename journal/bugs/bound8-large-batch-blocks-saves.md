# Merging one very large batch blocked saves (bound8)

- **Found by** an independent, model-run stress test.
- **Symptom.** Saves failed with a busy timeout of 3 s while 200 photos of 3 MB were merged.
- **Cause.** A plain client's photos are one batch. The page writer cannot plan it, so the SQL writer held the lock for all 600 MB.
- **Fix.** On a device, a unit above 200,000 edits or 200 MB is merged in a copy of the replica, as large groups of late edits already were (`StagedReplay`).
- **Not changed.** The SQL writer still takes it on a depot, whose WAL has no room for whole tables; with a local trigger (jdbc23); and without free disk space of three times the database and the batch.
  A batch that must be held is copied to the quarantine under the lock (by reading).
- **Cost.** Such a merge copies the replica, and writes each changed table to the WAL. Its duration was not measured.
- **Tests.** `sync/save_fails_while_photos_are_merged.py`, `BoundedWorkTest.mergesHugeTransactionInACopy`.
