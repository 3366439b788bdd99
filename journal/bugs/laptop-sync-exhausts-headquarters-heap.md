# A laptop's comparison exhausted the heap of headquarters

**Found by** an independent, model-run test of large inputs.

**Symptom.** After 24 transactions over 1,000 regions, each `sync` of a one-region laptop ended `serve` with OutOfMemoryError.

**Cause.** The comparison listed the own batches that the laptop's part of the vector did not cover, which included those of every other partition.
Each had a `Link` object for each partition.

**Fix.** `SealedBatches.listMissing` takes the subscription, and skips the streams of other partitions. Collection made the same mistake. [Headers
also share their links](partition-links-exhaust-depot-heap.md).

**Cost.** One header is read for each stream of another partition.

**Tests.** `tests/system/partitions/laptop_sync_exhausts_headquarters_heap.py`.
