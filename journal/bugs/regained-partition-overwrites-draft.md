# Regaining a partition overwrote drafts

**Found by** an independent, model-run test of the fixes of partitions and held edits.

**Symptom.** A local INSERT trigger gave each job an empty draft with OR REPLACE, which erased the draft that leaving the partition had kept.

**Cause.** Only the DELETEs of a removal were guarded.

**Fix.** Such a table follows the DELETEs, and `RemovedRowArchive` saves the rows that the triggers would not recreate. When the key returns, it restores
the columns that the triggers leave NULL, empty or 0. Restoring every differing column was rejected: an assigned id or a copied value would then
disagree with the tables derived from it.

**Cost.** A derived table with a timestamp column gets a needless archive and a warning.

**Tests.** `tests/system/partitions/regained_partition_overwrites_draft.py`, `PartitionRemovalTest`, `GeneratedSubscriptionTest`.
