# One `migrate` of several files lost the rows of all but the last

- **Found by** an independent, model-run test of migrations.
- **Symptom.** V2 moved phone numbers into a new table, and V3 added a column. `migrate` exited with 0, and the new table was empty on every site.
- **Cause.** On the dry run's copy, marking V3 as applied deleted the staged edits of every version up to 3, before V2's were copied to the real replica.
- **Fix.** Marking a version as applied deletes only that version's edits.
- **Cost.** None.
- **Tests.** `MigrationWorkflowTest.keepsResidualEditsOfEveryFile` and `repro/schema/several_files_lose_data_statements.py`.
