# A rebuild removed a restored author's edit without listing it

**Found by.** An independent, model-run test of the replication fixes.

**Symptom.** A rebuild removed a restored author's edit unlisted, once that author had written again.

**Cause.** The floor of an author's chain, and its greatest clock, also cover the branch that a restore has lost.

**Fix.** `MissingWrites` checks such a batch against the row clocks. Before the horizon the chain's floor still decides.

**Cost.** A rebuild looks up the row clocks of each of the revoked depot's batches that the snapshot does not know by
hash; not measured.

**Tests.** `RemovedEditsTest`, `repro/replication/rebuild_drops_restored_authors_edit.py`.
