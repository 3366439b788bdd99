# Moving a column skipped local triggers

**Found by.** An independent, model-run test of migrations.

**Symptom.** `UPDATE job SET notes = description` with `DROP COLUMN description` left the full-text index corrupt.

**Cause.** Before copying a table, `TableRedefinition` fired triggers only for evaluated columns, which exclude exact
copies.

**Fix.** One list of changed columns selects the triggers, and `TriggerReplay` fires them. See [the copy of a rewritten
column](mig3-copy-read-rewritten-value.md).

**Cost.** As there.

**Tests.** `MigrationTriggerTest`, `repro/storage/migration_move_skips_triggers.py`.
