# Loading the snapshot of a grown table exhausted the heap

**Found by.** An independent, model-run test, as an OutOfMemoryError.

**Cause.** `forEachDifferingPart` bounded one side only.

**Fix.** It bounds both. `Worker` allocates its callback before the task runs.

**Test.** `repro/depots/snapshot_of_grown_table_exhausts_heap.py`.
