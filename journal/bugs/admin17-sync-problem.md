# `sync_problem` stayed NULL after a failed sync

- **Found by** an independent, model-run test of clients.
- **Symptom.** `sync` exited with 4, and the view showed no problem.
- **Cause.** Only the report at the end of a round stored it.
- **Fix.** Every failed round of a device stores its cause, unless a client holds the write lock.
- **Cost.** One write without fsync per changed cause.
- **Tests.** `repro/clients/sync_problem_missing.py`.
