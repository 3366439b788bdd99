# `recover` made a depot discard other partitions' batches

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** After `recover` with a northland laptop's snapshot, headquarters logged the southland edits that their author pushed again, and never
applied them.

**Cause.** A subscribed snapshot keeps the hashes of other partitions' batches, and `AppliedBatches.copyFrom` added them to the depot's chain.

**Fix.** A snapshot that lacks a partition of the replica contributes only the entries and heads of its own partitions. Its segments cannot be left
out, because the next batch that applies records the same segment end. So the replica stores the snapshot's greatest clock, and [no segment proves a
duplicate](../duplicate-batches.md) up to it.

**Cost.** Duplicates from before such a `recover` apply again, as they did in 0.4.0.

**Tests.** `tests/system/partitions/recover_discards_other_partitions.py`, `DuplicateDeliveryTest.snapshotOfOnePartitionSaysNothingOfTheOthers`.
