# A difference in a removed partition failed every sync

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** `sync` exited with 1 and advised `compare --keep`, which changed nothing.

**Cause.** The entry outlasted its partition, and a depot answers no question about a row outside the subscription.

**Fix.** `Differences` counts only the rows of held partitions as unresolved. The entry stays in `syncline_differences` with its values.

**Cost.** None.

**Tests.** `tests/system/partitions/difference_outlasts_removed_partition.py`.
