# jdbc12: `getStatus()` waited for the write lock

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** After a clock step it blocked until the open transaction ended.
- **Cause:** The clock sampler waited for the lock under the monitor that queries need.
- **Fix:** `SharedDatabase` gives queries their own connection and monitor. A sample waits 500 ms and is retried.
- **Cost:** One more SQLite connection per site, opened on first use.
- **Tests:** `repro/clients/status_deadlock_after_clock_step.py`.
