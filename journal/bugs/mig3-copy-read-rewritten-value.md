# A copied column got the rewritten value on sites with a local trigger

**Found by.** An independent, model-run test of migrations.

**Symptom.** A file copied a column, shortened it and dropped another. Laptops with a full-text index had the short text
in both columns.

**Cause.** To fire local triggers, `TableRedefinition` updated the old table before copying it. Exact copies then read
the updated column.

**Fix.** The old table is never written. `TriggerReplay` stages both versions of the rows in a temporary table, and runs
the triggers on a view of it: BEFORE triggers before the copy, AFTER triggers after it. Updating the new table was
rejected, because its types and constraints need not accept the old values.

**Cost.** Temporary space for both versions of the columns that change or that a trigger names.

**Tests.** `MigrationTriggerTest`, `repro/storage/migration_copy_reads_new_value.py`.
