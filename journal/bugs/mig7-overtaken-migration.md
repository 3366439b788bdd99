# An overtaken migration erased newer row clocks

**Found by.** An independent, model-run test of replication.

**Symptom.** One process paused in a migration that another completed. After it resumed, an older write beat a newer
one.

**Cause.** `HiddenValues` rewrote the clocks under the old table definition without checking that it was still current.

**Fix.** Every snapshot and transaction of `HiddenValues` checks the schema cookie for which the migration was planned.

**Cost.** None.

**Tests.** `HiddenValuesTest`, `repro/replication/overtaken_migration_erases_clocks.py`.
