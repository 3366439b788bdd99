# One failed batch stopped all late batches

**Found by.** An independent, model-run test of replication.

**Symptom.** Unrelated edits of another author stayed held as `history`.

**Cause.** One undecided row held the whole selection.

**Fix.** `LateBatches` tracks the held writes on which each batch depends, and releases the independent ones.

**Cost.** None measured.

**Tests.** `HistoryRestorationTest`, `repro/replication/failed_batch_blocks_late_batches.py`.
