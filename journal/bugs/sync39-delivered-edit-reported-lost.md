# A delivered edit was reported as lost

- **Found by** an independent, model-run test of the replication fixes.
- **Symptom.** After a depot was destroyed, a laptop without `log.db` exited with 1, although its edits had reached the fleet
  through another depot.
- **Cause.** `DepotLoss` compares stream offsets, and without the log a device cannot tell which batches they stand for.
- **Fix.** The device compares its batches and row clocks with a snapshot. If that lacks nothing, it rebuilds, which removes the
  offsets. A real loss is reported as before.
- **Cost.** One snapshot, repeated daily while edits are missing. A pinned device cannot rebuild.
- **Tests.** `repro/replication/delivered_edit_reported_as_lost.py`, `repro/replication/dead_depot_loss_unreported.py`.
