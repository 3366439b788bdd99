# A rebuild ran out of memory if the snapshot contradicted many large values

- **Found by** a search for the mistake of [mem22](mem22-long-keys-in-seal.md).
- **Symptom.** `sync` warned that the site cannot rebuild its replica, with an OutOfMemoryError.
- **Cause.** `SnapshotCrossCheck` retained both values of each disputed cell in 10,000 rows, and restored 32 rows at a time, whatever their size.
- **Fix.** Beyond 32 MiB, values of at least 256 bytes spill to a temporary file. A restoring transaction also ends at 8 MiB. [Long keys](unbounded-key-collections.md) spill too.
- **Cost.** Temporary disk space for the disputed values.
- **Tests.** `repro/limits/snapshot_disputes_exhaust_heap.py`.
