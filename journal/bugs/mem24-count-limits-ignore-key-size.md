# Four more limits counted keys without their size

- **Found by** a search for the mistake of [mem22](mem22-long-keys-in-seal.md).
- **Symptom.** `sync` ran out of memory after INSERT OR IGNORE had skipped 1,500 rows whose keys exceeded the heap (`TextKeys`). The others were found by reading.
- **Cause.** `TextKeys`, `MergeResult`, `RowVotes` and `HistoryRestoration` bounded only the number of keys.
- **Fix.** The first two also stop at 16 MiB of keys, and the others at 32 MiB.
- **Later.** [The remaining collections](unbounded-key-collections.md).
- **Cost.** Beyond 16 MiB, `onChange` names a table without its keys.
- **Tests.** `repro/limits/few_ignored_long_keys_exhaust_heap.py`, `MergeResultTest`, `RowVotesTest`, `HistoryRestorationTest`.
