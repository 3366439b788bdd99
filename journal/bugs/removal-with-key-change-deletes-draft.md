# Leaving a partition together with a key change deleted local drafts

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** One sync changed a partitioned table's key and removed a partition. A local DELETE trigger erased that partition's drafts, without a warning.

**Cause.** The migration ran first and skipped the blocks of the left partition. Its rows were missing from the new table, so the key change fired ordinary DELETE triggers before `PartitionRemoval` could guard the drafts.

**Fix.** `MigratingLoad` runs `PartitionRemoval` on the old schema, before the migrations and in their transaction. No local trigger sees a migration's effect on a partition that the site leaves.

**Tests.** `tests/system/partitions/removal_with_key_change_deletes_draft.py`, `PartitionRemovalTest`.
