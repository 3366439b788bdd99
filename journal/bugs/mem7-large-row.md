# A large row crashed `serve`, and could not be repaired

- **Found by.** An independent, model-run test.
- **Symptom.** Out of memory in a comparison, and later in `compare --keep depot`.
- **Cause.** Rows were encoded whole to be hashed, compared and listed. A row above 6 MiB was never sent.
- **Fix.** Scans hash one value at a time. A large row is sent with hashes in place of the values that both sites have, in fragments if need be. `syncline_differences` shows its long values only if they were replaced.
- **Cost.** New fields in protocol version 3. A row whose differing values exceed 40 MiB is listed, and needs an edit.
- **Tests.** `repro/review/large_row_stops_depot.py`, `repro/regressions/large_row_repair_exhausts_heap.py`, `repro/regressions/large_value_repair.py`.
