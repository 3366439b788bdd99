# Chained late batches wait until their writer pauses

**Found by.** An independent, model-run test of the replication fixes.

**Symptom.** While a writer on an old schema version keeps overwriting a new value of its previous transaction, faster
than a round trip, readers apply none of its edits and `sync` exits with 1.

**Cause.** `LateBatches` makes each batch depend on the write that hides a collected timestamp of its rows, so the chain
ends at a write that has not arrived.

**Fix.** Open. The source has only the latest timestamp of each value; it would have to answer as of the reader's
vector.

**Tests.** `repro/history/chained_old_version_writer_fails_sync.py`.
