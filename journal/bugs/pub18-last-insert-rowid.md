# `last_insert_rowid()` was wrong in a migration

- **Found by** an independent, model-run test of migrations.
- **Symptom.** Children got the wrong parent, and `changes()` returned 1.
- **Cause.** `KeyRunAllocator` wrote `sqlite_sequence` between the statements.
- **Fix.** Temporary triggers assign the keys, as for pub13.
- **Cost.** Two triggers per assigned key in the dry run.
- **Tests.** `MigrationKeyTest`, `repro/schema/last_insert_rowid_in_migration.py`.
