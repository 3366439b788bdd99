# A rebuild without the log listed nothing

**Found by.** An independent, model-run test of replication.

**Symptom.** A laptop that had lost `log.db` removed a revoked depot's edit, and every quarantine stayed empty.

**Cause.** Only logged batches were reported.

**Fix.** Held batches are reported too. If the log lacks an entry that the rebuild removes, `BatchReconstruction`
encodes the missing writes from the rows and their clocks. Refusing the rebuild was rejected, because a forged vector
could then keep forged rows on a device. A write whose clock is already collected is only in the backup.

**Cost.** Such a rebuild reads all row clocks once more.

**Tests.** `RemovedEditsTest`, `repro/replication/rebuild_without_log_unlisted.py`.
