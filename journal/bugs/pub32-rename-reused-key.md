# An INSERT after a rename reused a deleted key

- **Found by** an independent, model-run test of the migration fixes.
- **Symptom.** A late edit of a deleted row changed the migration's new row.
- **Cause.** `DeletedKeys` looked up the statement's table name in the previous catalog.
- **Fix.** It looks up every name that the file's renames connect to it, and uses the tables that continue.
- **Tests.** `MigrationKeyTest`, `repro/regressions/rename_reuses_deleted_key.py`.
