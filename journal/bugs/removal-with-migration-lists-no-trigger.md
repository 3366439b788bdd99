# A snapshot load with a migration listed no local trigger

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** One sync applied a migration and removed a partition. Drafts moved to `local_removed_*`, and `status` had no warning.

**Cause.** `MigratingLoad` wrote its rows outside `TriggerMonitor.callMonitored`, which stores the listed firings, and outside `TriggerRetry`.

**Fix.** It uses both, like every other merge.

**Tests.** `tests/system/partitions/removal_with_migration_archives_draft_unlisted.py`.
