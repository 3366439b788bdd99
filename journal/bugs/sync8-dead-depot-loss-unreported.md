# The loss of a destroyed depot's edits was not reported

**Found by.** An independent, model-run test of replication.

**Symptom.** In a fleet of over three depots, the laptop with the only copy synced with exit code 0.

**Cause.** `DepotLoss` assumed that another depot's entries can still arrive from that depot.

**Fix.** The streams of a revoked depot count as lost.

**Cost.** The report can be false, if the edits have reached the fleet in another stream (sync39).

**Tests.** `repro/replication/dead_depot_loss_unreported.py`.
