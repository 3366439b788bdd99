# A pending subscription change made the replacement of a corrupt file drop unsent edits

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** A laptop with a damaged outbox page lost every unsent edit if headquarters had changed its subscription.

**Cause.** The snapshot has the signed subscription. `ReferenceReplica` refused it, and `OutboxRecovery` then truncated the outbox. The comparison of
the applied clocks and of the cuts also included partitions that only one side had.

**Fix.** The reference is reduced to the common partitions, and only those are compared. No depot may send a removed partition, so its unreadable
edits cannot be told from its other rows: `local_unverified_*` keeps them all, and the warning names that table.

**Cost.** One more copy of the snapshot, if it has a further partition.

**Tests.** `tests/system/partitions/subscription_change_drops_recoverable_edits.py`, `SubscriptionRepairTest`.
