# A laptop that regained a partition stopped another laptop's sync

**Found by** an independent, model-run test of the core promises.

**Symptom.** Another laptop held the returning laptop's edits as `predecessor`. If a late edit of the same row arrived meanwhile, the hold never ended
and each `sync` exited with 1.

**Cause.** Three faults. A laptop pushed its batches of a removed partition again, because the Welcome lacked their streams. The depot applied them
again, which made an old batch a head that the author then linked to. And waits expired only in a round without a problem, although the wait caused
the problem.

**Fix.** The Welcome has the heads of those streams. [Old duplicates are recognized](../duplicate-batches.md), and an author does not link to a
forgotten head that its own head has passed. Waits expire in every round whose pull is merged.

**Cost.** See that page.

**Tests.** `tests/system/sync/regained_partition_stops_other_laptop.py`, `DuplicateDeliveryTest`, `GeneratedSubscriptionTest`.
