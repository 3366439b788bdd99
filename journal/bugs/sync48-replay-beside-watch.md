# `quarantine --replay` failed beside `sync --watch`

- **Found by** an independent, model-run test of the commands.
- **Symptom.** After `unpin` it exited with 1: "batch was removed while it was read".
- **Cause.** The page writer decodes held batches without the write lock, and the other process had applied and deleted them.
- **Fix.** The replay then selects its batches again.
- **Cost.** None.
- **Tests.** `repro/replication/replay_beside_watch_fails.py`.
