# pub46: drop column reads children

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** `migrate` refuses a DROP COLUMN with "no query solution" if a local WITHOUT ROWID child table has an application's collation (regression against 0.2.0).
- **Cause:** `LocalRemovals` followed ON DELETE actions and triggers for DROP COLUMN.
- **Fix:** DROP COLUMN no longer counts or archives local child tables.
- **Cost:** None known.
- **Test:** `repro/operations/collated_local_key_blocks_migration.py`.
