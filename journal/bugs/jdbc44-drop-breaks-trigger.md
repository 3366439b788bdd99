# jdbc44: dropping a local table broke a trigger that merges fire

- **Found by:** an independent, model-run test of the driver's fixes.
- **Symptom:** Received edits were held after `DROP TABLE local_log`.
- **Cause:** The driver checked triggers only at CREATE TRIGGER.
- **Fix:** Before the commit of a DROP TABLE, DROP VIEW or ALTER TABLE, `LocalTriggerGuard` compiles writes of the tables with triggers, and refuses if SQLite's error names the changed object.
- **Cost:** With auto-commit, the trigger must be dropped before its table.
- **Tests:** `LocalTriggerGuardTest`; `repro/clients/local_drop_breaks_trigger.py`.
