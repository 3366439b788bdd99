# A trigger dropped before a rename missed the file's DELETE

- **Found by** an independent, model-run test of the migration fixes. No release had it.
- **Symptom.** After DELETE, DROP TRIGGER and RENAME in one file, a local total included the deleted row.
- **Cause.** Sites rename before they merge the residual edits. The trigger's text had the old name and was skipped.
- **Fix.** The planner lets SQLite apply the renames to the text. If it still does not compile, a new trigger with the same
  event and local table fires instead.
- **Cost.** Planning runs the renames twice, on a database without rows.
- **Tests.** `LocalStatementOrderTest`, `repro/regressions/dropped_trigger_misses_delete.py`.
