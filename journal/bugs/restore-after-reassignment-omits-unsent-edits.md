# `restore` omitted the unsent edits of a reassigned laptop

**Found by** an independent, model-run test of partitioned fleets under faults.

**Symptom.** After its backup, a laptop left a partition in which a migration had computed rows. `restore` over it warned that the unsent edits were not kept, and no sync sent them.

**Cause.** The backup could not reach the edits' schema version without the blocks of that partition, which the laptop no longer receives.

**Fix.** The edits are deferred, as when the migration awaits row clocks. The next sync changes the subscription, migrates and sends them.

**Test.** `tests/system/partitions/restore_after_reassignment_omits_unsent_edits.py`.
