# A local statement missed a trigger's row

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** a file's UPDATE, DELETE or copy of a local table ran before the trigger of an earlier INSERT.
- **Cause:** `ResidualMergeOrder` traced only statements that clear a table or read a replicated one.
- **Fix:** it also compares which writes each statement on a local table's rows sees.
- **Cost:** `migrate` asks to split a file that has such a statement between two writes that fire the trigger.
- **Tests:** `LocalObjectMigrationTest`, `repro/regressions/local_update_precedes_trigger_row.py`.
