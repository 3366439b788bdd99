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
