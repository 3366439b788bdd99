# A local trigger saw a large table as empty

**Found by.** An independent, model-run test of migrations.

**Symptom.** A trigger that the transform of a small table fired found no rows in a large table that the same file
indexed.

**Cause.** Large tables are empty while the steps of an online migration run, and only their own triggers prevented it.

**Fix.** A local trigger that fires on any table makes the whole migration run through SQL.

**Cost.** Such a migration holds the write lock throughout.

**Tests.** `MigrationTriggerTest`, `repro/storage/migration_trigger_reads_empty_table.py`.
