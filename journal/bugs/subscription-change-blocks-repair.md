# A pending subscription change blocked `repair`

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** `sync` asked for `repair`, which refused the depot's snapshot because it had another subscription.

**Cause.** As in [the replacement of a corrupt file](subscription-change-drops-recoverable-edits.md).

**Fix.** `ReplicaRepair.repairFromSnapshot` reduces the download to the held partitions. The first attempt did that in `repairReplica`, which would
have rewritten any file passed as a reference; an existing test caught it. `--reference` still needs the same subscription.

**Cost.** The rows of a removed partition in a table that lost capture are kept in `local_unverified_*`, and `repair` exits with 1 once.

**Tests.** `tests/system/partitions/subscription_change_blocks_repair.py`, `SubscriptionRepairTest`.
