# Large values written to a deleted row crashed the depot

- **Found by.** An independent, model-run test.
- **Symptom.** `serve` ran out of memory, again after each restart.
- **Cause.** The row clock of an invisible row keeps its values, and was encoded, copied and decoded whole.
- **Fix.** A record above 8 MiB is written from views of its values, and read through a temporary file (`StoredBlock`). The fold and the unsealed edits of a row keep 32 MiB on the heap (`ValueSpool`). The stored bytes are the same.
- **Cost.** Each read of such a clock copies it to a temporary file. SQLite still holds it whole outside the heap, and limits its length.
- **Tests.** `LargeValueTest`, `RowClockStoreTest`, `repro/regressions/deleted_large_row_stops_depot.py`.
