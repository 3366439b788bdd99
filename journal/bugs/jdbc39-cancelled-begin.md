# jdbc39: `cancel()` was ignored while BEGIN waited

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A cancelled `BEGIN IMMEDIATE; DELETE …; COMMIT` committed.
- **Cause:** The flag was not read after that wait, and each statement of a script or batch cleared it.
- **Fix:** The flag lasts for one JDBC call, and is read whenever the write lock is acquired.
- **Cost:** None. The call still fails only once its wait ends.
- **Tests:** `repro/clients/cancelled_script_commits.py`.
