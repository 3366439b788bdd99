# A rebuild ran out of memory if the snapshot contradicted many short values

- **Found by** an independent, model-run test of the fixes to memory limits.
- **Symptom.** `sync` failed with 450,000 disputed values and a heap of 120 MB.
- **Cause.** The fix of mem25 kept objects for each cell on the heap, and spilled only values of at least 256 bytes.
- **Fix.** `SpooledCells` encodes a row's short cells as one value, which can spill. Rows that the snapshot lacks use it too.
- **Cost.** Temporary disk space. Each value above 2 KiB still has a reference on the heap.
- **Tests.** `repro/limits/short_disputed_values_exhaust_heap.py`, `SpooledCellsTest`.
