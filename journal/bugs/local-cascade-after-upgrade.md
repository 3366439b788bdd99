# The upgrade steps omitted that sync runs local cascades

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** A local trigger copied each job with REPLACE, and a local child table had `ON DELETE CASCADE`. Release 0.4.0 kept the children in a merge; the first merged UPDATE after the upgrade deleted them.

**Cause.** Sync now runs such actions on purpose, as SQLite does for an application's own write. The changelog described that, but had no upgrade step for it.

**Fix.** The changelog has the step. A fleet that omitted it still lost those rows, until [upg70](upg70-upgrade-enables-local-cascade.md).

**Test.** `tests/system/upgrade/local_cascade_deletes_rows_after_upgrade.py`. It first asserted that the rows stay without a step, and now follows the step.
