# A catch-up from changed rows crashed the depot

- **Found by.** An independent, model-run test.
- **Symptom.** `serve` ran out of memory at each sync of a laptop on a slow link.
- **Cause.** Three threads each held several copies of a 30 MB row while encoding it.
- **Fix.** One thread at a time encodes a large part. A row above the size of a chunk ends the attempt before it is encoded, and the laptop uses the log.
- **Cost.** Large rows are compressed on one core.
- **Tests.** `repro/depots/changed_rows_exhaust_depot_heap.py`.
