# Many transforms exhausted the heap of `migrate`

- **Found by** an independent, model-run test of long-lived fleets.
- **Symptom.** After 85 files of 100 UPDATEs, every `migrate` ran out of memory.
- **Cause.** A table's lineage is quadratic in its transforms, and is held for each version.
- **Fix.** A table that has had 1,024 transforms gets 8 per file; see pub28.
- **Cost.** That of pub28.
- **Tests.** `repro/schema/catalog_history_exhausts_heap.py`.
