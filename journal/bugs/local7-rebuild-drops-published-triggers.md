# A rebuild dropped published local triggers

- **Found by:** an independent, model-run test of local objects.
- **Symptom:** after a tool's rebuild of a table, new rows were missing from its full-text index.
- **Cause:** the draft lost the triggers at DROP TABLE, so the planner dropped them on every site.
- **Fix:** `RebuiltTableObjects` keeps local triggers and indexes unless the file drops or replaces them, or drops a table that they use.
- **Cost:** a rebuild that removes a column of a kept trigger is refused until the file drops that trigger.
- **Tests:** `LocalObjectMigrationTest`, `repro/schema/rebuild_drops_published_local_triggers.py`.
