# After a failover, subscribed laptops held an author's edits

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** A paused depot resumed with a duplicate that was over 64 batches old. A one-region laptop then held the author's later edits for ten
minutes.

**Cause.** The author applied the duplicate again, took it for the head of a fork, and linked to it. The reader had forgotten that batch.

**Fix.** [Old duplicates are recognized](../duplicate-batches.md). For those that cannot be, `SealedBatches.createLinker` ignores a head below the
floor that its own head has passed.

**Cost.** A subscribed site does not await a clone's batch that the author received over 64 batches late. A site with all partitions never did.

**Tests.** `tests/system/sync/failover_holds_edits_at_subscribed_laptop.py`, `DuplicateDeliveryTest`.
