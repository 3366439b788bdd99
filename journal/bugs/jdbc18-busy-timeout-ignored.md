# jdbc18: `busyTimeout` bounded neither pinning nor closing

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Both calls waited as long as another process held the lock.
- **Cause:** They used Syncline's own timeout of ten minutes.
- **Fix:** Pinning runs under a `LockWaitLimit` of `busyTimeout`. Stopping workers and clock samples have short limits.
- **Cost:** None.
- **Tests:** `repro/clients/busy_timeout_ignored.py`.
