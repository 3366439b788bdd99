# The replacement of a corrupt file skipped local triggers

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** After a region was removed, a table that local triggers maintain stayed stale for good.

**Cause.** The copy of the old file could not migrate, because it awaited the removed partition's blocks.

**Fix.** The copy gives up the partitions that the snapshot lacks before it migrates, as a snapshot load does.

**Cost.** None.

**Tests.** `tests/system/partitions/replacement_skips_local_triggers.py`.
