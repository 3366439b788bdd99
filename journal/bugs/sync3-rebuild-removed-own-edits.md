# A rebuild removed a restored laptop's own edits

**Found by.** An independent, model-run test of depots.

**Symptom.** An edit that the laptop had regained from a depot vanished after that depot's revocation, and no site
listed it.

**Cause.** The rebuild assumed that it would push every batch with its own site id again, but it pushes only those that
this file has sealed.

**Fix.** `RemovedEdits` reports every batch that is not among the sealed ones.

**Cost.** None.

**Tests.** `RemovedEditsTest`, `repro/depots/restored_laptop_loses_edits_in_rebuild.py`.
