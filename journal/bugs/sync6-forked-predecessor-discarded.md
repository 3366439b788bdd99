# A clone's batch was discarded as a duplicate

**Found by.** An independent, model-run test of replication.

**Symptom.** A row was missing although `sync` exited with 0 and nothing was held.

**Cause.** The predecessor of an applied batch counted as applied. But the chain's floor can let a fork's batch apply
without its predecessor.

**Fix.** That inference starts only at the batch whose sequence and clock are the floor itself.

**Cost.** More duplicates of a forked chain are merged again.

**Tests.** `AppliedBatchesTest`, `repro/replication/forked_predecessor_discarded.py`.
