# Keys of 200 kB or more exhaust the heap

- **Found by** a test of the fix for [mem22](mem22-long-keys-in-seal.md).
- **Symptom.** `sync` runs out of memory after a transaction with 1,000 keys of 500 kB.
- **Cause.** A block of row clocks holds only one such key, so a run's root repeats every key, and is on the heap as a whole.
- **Fix.** None yet. The limits of mem22 suffice for 5,000 keys of 100 kB, but not here. Larger blocks would multiply the memory of each reader, and a higher tree changes the format.
- **Cost.** None.
- **Tests.** `repro/limits/huge_keys_exhaust_heap_in_root_block.py` fails.
