# A held row silently survived a migration's DELETE

- **Found by** an independent, model-run test of the repair fixes.
- **Symptom.** `compare --keep site` inserted a row that the DELETE would have matched, and nothing listed it.
- **Cause.** Headquarters ran the statement without the row, and the INSERT has the new schema version, so it did not count as late.
- **Fix.** The site lists the row as `missed_migration`, like any late INSERT. It cannot evaluate the DELETE, because a migration has only its results.
- **Cost.** Headquarters does not list it. A row without a clock is also listed for a statement that preceded the damage.
- **Tests.** `repro/limits/held_row_survives_migration_delete.py`, `ContentComparisonTest`.
