# A large DELETE crashed `serve`

**Found by.** An independent, model-run test, as an OutOfMemoryError.

**Cause.** The plan was estimated at 256 bytes a row, whatever its index entries.

**Fix.** `HeapBudget` counts what plans hold. Beyond it the merge is halved, or runs through SQL under the write lock.

**Test.** `repro/storage/purge_out_of_memory.py`.
