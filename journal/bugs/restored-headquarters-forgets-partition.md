# A restored headquarters forgot an added partition

**Found by** an independent, model-run test of partitioned fleets under faults.

**Symptom.** The only depot was restored from a backup before `partition add`. It regained a laptop's subscription and rows, but could neither write nor correct them.

**Cause.** Only the record of `partition add` named a partition, and subscribed laptops do not store it.

**Fix.** A signed subscription also proves that its partitions exist. A partition that no laptop ever had has no rows to regain; add it again.

**Test.** `tests/system/partitions/restored_headquarters_forgets_partition.py`.
