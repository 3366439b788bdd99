# Late edits vanished when headquarters' corrupt file was replaced

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** A late edit that reached a depot before the replacement was neither corrected nor listed.

**Cause.** The queue was in the replaced file, and the snapshot already had the edit's batch applied.

**Fix.** Headquarters reopens the shadow file and refills the queue from its log. If the log lacks the batches, it lists the late writes that its rows show, and tells their authors. The generated histories showed that authors were also not told of late edits in a snapshot after a shadow had closed; that takes the same path now.

**Cost.** One pass over the log since the migration.

**Tests.** `tests/system/corrections/corrupt_headquarters_drops_late_edits.py`, `CorrectionInputHistoryTest`.
