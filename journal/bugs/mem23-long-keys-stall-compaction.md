# Compaction of row clocks with long keys copied one row per step

- **Found by** an independent, model-run test of collection.
- **Symptom.** With thousands of 4 kB keys, `sync` stalled and the WAL grew to gigabytes.
- **Cause.** Opening the runs used up the step's byte budget. Each step copied one row and rewrote the growing root block.
- **Fix.** A step reads at least as many further bytes as opening took, including the unfinished run's root. Total I/O is linear in the size of the runs.
- **Cost.** With long keys, a step holds the write lock longer. Not measured.
- **Tests.** `RowClockStoreTest`, `repro/history/long_keys_stall_collection.py`.
