# Rebuilding a local table broke a trigger that merges fire

- **Found by** an independent, model-run test of the driver's fixes.
- **Symptom.** Received edits were held after a local table lost a column, or the index of an upsert.
- **Cause.** `LocalTriggerGuard` ignored DROP INDEX, and errors that do not name the changed table.
- **Fix.** It checks both.
- **Cost.** Three statements are compiled for each table with triggers after a DROP INDEX; not measured.
- **Tests.** `LocalTriggerGuardTest`, `repro/clients/local_rebuild_breaks_trigger.py`.
