# A pinned laptop held the edits of the partitions that it kept

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** After `subscribe` removed a region, a pinned laptop held as `predecessor` every later edit of each author who wrote that region.

**Cause.** The depot sent the intersection of the held and the signed subscription, while the laptop awaited links into the held one.

**Fix.** [The laptop removes the partition itself](../pinned-partition-removal.md), with a snapshot of its own replica.

**Cost.** A pinned laptop no longer keeps the rows of a removed partition.

**Tests.** `tests/system/partitions/removed_partition_blocks_pinned_laptop.py`, `GeneratedSubscriptionTest`, `SubscriptionTest`.
