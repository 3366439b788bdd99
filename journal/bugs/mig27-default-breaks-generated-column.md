# A generated column rejected a failed transform's default

- **Found by** a review of the guards for generated columns.
- **Symptom.** A laptop with a late value that is not JSON could not migrate.
- **Cause.** The failed transform gave the column's default, which was not JSON either.
- **Fix.** The planner chooses `{}` then. Open: a migration that 0.2.0 published has no guard, and changing its result would make
  releases diverge. That laptop reports the cause, and migrates once its row is corrected.
- **Failed attempt.** The migration tested each staged value against the new table, and stored the default on an error. The laptop migrated and its
  `sync` succeeded, but headquarters derives the value in its merge and held the row as `apply_error`. That hides the fault from the author, so it was discarded.
  The same test in every derivation would make sites diverge: once a later migration drops the generated column, 0.2.0 stores the late value
  itself, as a run of that release shows, and a newer site would store the default.
- **Cost.** None.
- **Tests.** `MaskedIndexTest`, `repro/schema/transform_default_breaks_generated_column.py`. The open part:
  `repro/schema/old_transform_breaks_generated_column.py`.
