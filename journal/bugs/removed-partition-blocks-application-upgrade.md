# A removed partition kept an upgraded application from opening its site

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** A laptop whose pin rose from 1 to 2, in a fleet at version 3, waited for ever for the rows of migration 2.

**Cause.** It awaited the blocks of a partition that it held and that no depot sent any more.

**Fix.** [The laptop removes the partition itself](../pinned-partition-removal.md), and then needs no such block.

**Cost.** See that page.

**Tests.** `tests/system/partitions/removed_partition_blocks_application_upgrade.py`, `GeneratedSubscriptionTest`.
