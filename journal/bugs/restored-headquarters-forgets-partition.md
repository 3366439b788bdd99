# A restored headquarters forgot an added partition

**Found by** an independent, model-run test of partitioned fleets under faults.

**Symptom.** The only depot was restored from a backup before `partition add`. It regained a laptop's subscription and rows, but could neither write nor correct them.

**Cause.** Only the record of `partition add` named a partition, and subscribed laptops do not store it.

**Fix.** A signed subscription also proves that its partitions exist. A partition that no laptop ever had has no rows to regain; add it again.

**What failed.** At first a repeated `partition add` then signed nothing, so a laptop with all partitions, which stores no other's subscription, never learned the name.

**Tests.** `tests/system/partitions/restored_headquarters_forgets_partition.py`, `tests/system/partitions/regained_partition_is_unknown_to_full_copy.py`.
