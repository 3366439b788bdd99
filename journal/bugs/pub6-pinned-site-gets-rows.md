# A pinned site applied a later migration's rows

- **Found by** an independent, model-run test of migrations.
- **Symptom.** It showed 5 euros as 500.
- **Cause.** The rows were ordinary edits, which apply wherever their columns exist.
- **Fix.** [The rows are part of the migration](pub2-restore-empties-table.md), so only applying it shows them.
- **Cost.** See that entry.
- **Tests.** `MigrationRowsTest.keepsNewerEditsThatPinnedSiteMergedBeforeTheRows` and `repro/usage/pinned_site_gets_converted_amounts.py`.
