# A late edit in a recovery snapshot was neither corrected nor listed

**Found by** a model-run test of the fix for [part60](part60-subscribed-laptops-cannot-recover-depot.md), in its control with an unsubscribed laptop.

**Symptom.** Headquarters' corrupt `data.db` was replaced from a laptop that had a late INSERT and had not migrated. The migration's statements never ran for that row, and no quarantine listed it.

**Cause.** The replacement migrated the snapshot in a scratch directory. That recorded a new shadow, which had the late edit and was then deleted. Headquarters took the record for that of its own shadow, and queued nothing.

**Fix.** The replacement deletes those records, so headquarters [reopens its shadows](corrupt-headquarters-drops-late-edits.md) as after any other snapshot.

**Cost.** One pass over the log since the migration.

**Tests.** `corrections/recover_from_older_snapshot_omits_correction.py`.
