# A key change left local tables stale

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** a laptop that received edits and a later STRICT rebuild in one sync never fired its local triggers for those edits.
- **Cause:** the new table got headquarters' rows while the triggers were detached.
- **Fix:** a step lists the copied columns. `KeyChangeReplay` matches old and new rows by them, and fires the triggers for the difference. Hidden rowids stay.
- **Failed attempt:** matching recomputed keys by column name fixes `lower(id)` on lowercase keys. With `upper(id)`, each row counts as deleted, and a DELETE trigger erased a laptop's local drafts without a report. Discarded; `LocalObjectMigrationTest.reportsTriggerIfKeyChangeComputesKeys` checks the drafts and the report.
- **Cost:** a table with local triggers is copied twice and rewritten under the write lock. If no key is copied unchanged, an old row does not fit the new table, or the file also writes the trigger's table, the trigger does not fire and `status` reports it. Treating every row as deleted would erase local data.
- **Tests:** `LocalObjectMigrationTest`, `repro/regressions/key_change_leaves_local_table_stale.py`.
