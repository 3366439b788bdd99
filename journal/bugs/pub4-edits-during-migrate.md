# Headquarters did not list edits that it merged during `migrate`

- **Found by** an independent, model-run test of migrations.
- **Symptom.** Edits that arrived at the prompt of a key change vanished, and headquarters' quarantine was empty.
- **Cause.** It checked only batches that arrived after it had applied the migration.
- **Fix.** Before the steps run, it lists each write in the row clocks of the used tables that the dry run lacked.
- **Cost.** One scan of those clocks under headquarters' write lock, if anything was merged since the dry run.
- **Tests.** `MigrationRowsTest.listsEditsThatHeadquartersMergedAfterTheDryRun` and `repro/schema/edit_merged_during_migrate.py`.
