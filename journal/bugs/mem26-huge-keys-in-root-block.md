# Keys of 200 kB or more exhausted the heap (bound2)

- **Found by** a test of the fix for [mem22](mem22-long-keys-in-seal.md).
- **Symptom.** `sync` runs out of memory after a transaction with 1,000 keys of 500 kB.
- **Cause.** A block of row clocks holds only one such key, so a run's root repeats every key, and is on the heap as a whole.
- **Fix.** New keys are limited to 100 KiB, but 0.3.0 saved longer ones. A root above 2 MiB now splits, so the tree grows higher. A compaction step reopens the last block of each upper level;
  appending to the root alone would add a level every few steps. Larger blocks were rejected, because they multiply the memory of each reader.
- **Cost.** A run of format 5 can have more than three levels. A run that an earlier release wrote keeps its large root until it is compacted.
- **Tests.** `upgrade/previous_huge_keys_exhaust_heap.py`, `RowClockStoreTest.limitsBlockSizeAndHeightWithHugeKeys`.
