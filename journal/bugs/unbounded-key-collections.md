# Several collections of row keys grew without a limit

- **Found by** a review of the notes of [mem24](mem24-count-limits-ignore-key-size.md) and [mem25](mem25-snapshot-disputes-exhaust-heap.md).
- **Symptom.** `sync` ran out of memory while it restored the row clocks of very many late DELETEs, or loaded a snapshot that contradicted many rows with long keys.
- **Cause.** `HistoryRestoration` kept the key of each held DELETE, and `SnapshotCrossCheck` that of each disputed row. Comparisons and `status` loaded all unresolved differences.
- **Fix.** The DELETEs are in a temporary table, long disputed keys spill to a file, and differences are read in pages of 8 MiB.
- **Incomplete first attempt.** The load still ran out of memory: each restored long key added a run of row clocks, and a lookup opens all runs. The restoration now compacts them.
- **Not changed.** The rows for which a missing edit hides a timestamp, the headers of late batches and the encoded migrations stay on the heap. That is bound13.
  `memory/late_batch_headers_exhaust_heap.py` exhausts a heap of 32 MB with 200,000 late batches; the other two parts have no test. None has a small fix: `LateBatches` needs the dependencies
  of all batches at once ([sync16](sync16-many-late-batches.md)), each undecided row refers to its batches, and `ReplicaSchema.getMigrations` loads all versions whatever a cache evicts.
- **Cost.** Temporary disk space. Speed was not measured.
- **Tests.** `memory/late_deletes_exhaust_heap.py`, `memory/disputed_long_keys_exhaust_heap.py`.
