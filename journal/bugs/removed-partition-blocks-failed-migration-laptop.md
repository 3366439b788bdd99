# A laptop whose migration failed kept a removed partition

**Found by** an independent, model-run test of the fixes of partitions and held edits.

**Symptom.** It held each author's later edits as `predecessor`.

**Cause.** Only a pinned laptop removed partitions without a depot's snapshot, which a failing migration also makes unusable.

**Fix.** `SnapshotCatchUp.changeSubscription` falls back to that removal if it fails below the latest schema version.

**Cost.** One copy of the replica.

**Tests.** `tests/system/partitions/removed_partition_blocks_failed_migration_laptop.py`.
