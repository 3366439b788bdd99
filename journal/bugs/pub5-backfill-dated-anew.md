# A backfill was dated anew after a crash or restore

- **Found by** an independent, model-run test of migrations.
- **Symptom.** It overwrote an edit that a migrated laptop had made since.
- **Cause.** The outbox dated the rows when headquarters applied the migration, after its latest edit.
- **Fix.** [The rows are part of the migration](pub2-restore-empties-table.md), with the dry run's timestamps. They can no longer be restamped, so `migrate` first has the depots check its clock.
- **Cost.** One more connection to each depot.
- **Tests.** `MigrationRowsTest.refusesToDateRowsByAFastClock`, `repro/schema/crash_redates_data_statement.py` and `repro/schema/restore_repeats_data_statement.py`.
