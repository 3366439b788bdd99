# A delivered edit is reported as lost

**Found by.** An independent, model-run test of the replication fixes.

**Symptom.** After a depot is destroyed, a laptop without log.db reports lost edits and `sync` exits with 1, although
they reached the fleet through another depot.

**Cause.** `DepotLoss` compares stream offsets, and without the log a device cannot tell which batches they stand for.
The fix of sync8 extended this to fleets of over three depots.

**Fix.** Open. That fix stays, because a real loss went unreported without it.

**Tests.** `repro/replication/delivered_edit_reported_as_lost.py`.
