# A save failed while large offline work was sealed

- **Found by:** an independent, model-run regression test.
- **Symptom:** "database is locked" after 5 s, while 150 photos of 3 MB were pushed.
- **Cause:** a plain client records no commit points, so the photos are one batch. With fewer than 5,000 outbox records, the seal
  encoded, resolved and stored it under the write lock.
- **Fix:** 8 MiB of values are also encoded before the lock, and up to 100,000 edits of any size are resolved there. A body above 32 MiB is
  staged in transactions of 8 MiB, under an id derived from its hash; the seal stores any missing part. A later seal deletes unused
  bodies unless a process holds `staging.lock`. Snapshots omit them.
- **Result:** the longest save took 0.2 to 0.3 s in three runs.
- **Cost:** a staged body cannot reuse the outbox's pages, so `data.db` can grow by its size. If another process merges between the
  resolution and the commit, the rows are resolved again under the lock.
- **Tests:** `SealTest`, `repro/regressions/save_fails_while_photos_are_pushed.py`, `repro/regressions/large_seal_survives_kill.py`.
