# Clearing a column of a large table skipped local triggers

**Found by.** An independent, model-run test of migrations.

**Symptom.** After `UPDATE job SET notes = NULL` the erased text stayed searchable.

**Cause.** A column that gets its default was neither copied nor computed, so `TableConversion` ignored triggers.

**Fix.** See [the copied column](mig8-online-copy-skipped-triggers.md).

**Cost.** As there.

**Tests.** `MigrationTriggerTest`, `repro/sizes/cleared_column_skips_triggers.py`.
