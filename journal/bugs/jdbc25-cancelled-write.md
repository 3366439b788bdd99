# A cancelled write committed

**Found by** an independent, model-run test of frameworks and clients.

**Symptom.** `cancel()` or Ctrl-C while a DELETE waited for the write lock had no effect.

**Cause.** The wait is in the driver's own BEGIN IMMEDIATE, and SQLite clears the interrupt when the next statement starts.

**Fix.** The connection remembers the cancellation, and checks it once it has the lock.

**Cost.** None measured.

**Tests.** `repro/clients/cancelled_write_commits.py`.
