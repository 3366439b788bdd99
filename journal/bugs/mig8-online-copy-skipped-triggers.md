# An online migration skipped local triggers for a copied column

**Found by.** An independent, model-run test of migrations.

**Symptom.** `UPDATE job SET notes = description` on a large table left its full-text index corrupt.

**Cause.** `TableConversion` had its own prediction of whether a trigger fires, which considered only computed columns.

**Fix.** `OnlinePlanner` runs the real `TableRedefinition` on empty tables with stubs of the local triggers. If one
would fire, the whole migration runs through SQL. So does any kind of step that the planner does not list.

**Cost.** Such a migration holds the write lock throughout. The exemption for triggers that only maintain a full-text
index of other columns is gone; a trigger with `UPDATE OF` other columns still permits the online path.

**Tests.** `MigrationTriggerTest`, `repro/storage/migration_copy_skips_triggers.py`. `OnlineMigrationFuzzTest` now
generates local triggers and checks what they saw.

**Measurement.** A laptop backfills a new column of 400,000 rows (50 MB) while a client repeats `BEGIN IMMEDIATE`. Its
longest wait in three alternating runs, on 32 cores at a load average of 70:

| Local trigger of a full-text index of another column | 0.2.0 | After the fix |
|---|---|---|
| None | 104 to 235 ms | 79 to 180 ms |
| `AFTER UPDATE OF notes` | 104 to 180 ms | 57 to 80 ms |
| `AFTER UPDATE`, which now reindexes every row, as in SQLite | 105 to 186 ms | 2.7 to 3.5 s |
