# Transforms that read a large blob crashed `serve`

- **Found by.** An independent, model-run test.
- **Symptom.** After four such migrations, a late edit of the row ran out of memory at each start.
- **Cause.** The row clock keeps the blob once for each migration, and was read whole.
- **Fix.** That of mem13.
- **Cost.** That of mem13. The copies remain on disk until the clock is collected.
- **Tests.** `RowClockStoreTest`, `repro/schema/hidden_blobs_exhaust_heap.py`.
