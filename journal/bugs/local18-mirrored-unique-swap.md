# A swap of UNIQUE values was held by a local mirror

- **Found by:** an independent, model-run test of local objects.
- **Symptom:** receivers held the batch as `apply_error`.
- **Cause:** a batch lacks the author's intermediate value, so the trigger passed through a duplicate.
- **Fix:** after such a failure `DeferredUniqueCheck` merges the batch with that table's unique indexes declared plain, and checks them before the commit. Inventing an intermediate NULL was rejected: it would erase a trigger's running total.
- **Cost:** a REINDEX of the local table for each such batch; not measured. The batch is still held if a primary key, a WITHOUT ROWID table or a second table mirrors the value, or if a trigger selects rows by it.
- **Tests:** `LocalObjectMigrationTest`, `repro/usage/unique_swap_blocks_local_mirror.py`.
