# Many long keys exhausted the heap

- **Found by.** An independent, model-run test of memory use.
- **Symptom.** Headquarters exited while it merged 95,000 rows with 1,000-byte keys.
- **Cause.** A block of row clocks held one such key, so each of a run's three levels repeated every key. The root grew as one array that no budget counted. The budget for row clocks also ignored the input that is on the heap with them.
- **Fix.** A block may grow to 16 times the length of its last key, up to 384 KiB. Readers always accepted any block size. The budget for row clocks shrinks by the input's size, and the SQL writer takes over beyond it.
- **Same mistake.** `Reconciler` now also ends a pass after 16 MiB of keys. `RepairStamper` and `MissingWrites` retain hashes instead of keys; no test exhausts the heap in the latter.
- **Cost.** More merges of long keys use the SQL writer. Not measured.
- **Tests.** `ClockRunWriterTest`, `repro/limits/long_keys_exhaust_depot_heap.py`, `repro/limits/ignored_long_keys_exhaust_heap.py`.
