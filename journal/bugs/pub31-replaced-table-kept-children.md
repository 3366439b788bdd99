# Replacing a table skipped its cascade

- **Found by** an independent, model-run test of the migration fixes.
- **Symptom.** A file archived a table, dropped it and created another under its name. The old child rows attached to
  the new rows.
- **Cause.** A regression of pub9's fix: `RebuildDrops` took any read of the table for a rebuild's copy.
- **Fix.** It follows the copies, and requires that one reaches the table that finally has the name.
- **Tests.** `repro/regressions/replaced_table_keeps_children.py`.
