# file33: the upgrade ran beside an earlier JDBC driver

- **Found by:** an independent, model-run test of upgrades.
- **Symptom:** The first new command converted the files beneath it.
- **Cause:** A driver that does not sync opens only `data.db`, like a plain client, which may stay connected.
- **Fix:** On Linux, `OlderDrivers` looks for its clock thread in the processes that have `data.db` open. Finding them through `/proc/locks` missed the driver in 2 of 7 runs on a busy machine. Other systems offer Java no such view, so the bug remains there.
- **Cost:** An application with the driver on one site and a plain connection to another must also be stopped.
- **Tests:** `repro/operations/upgrade_beside_previous_driver.py`.
