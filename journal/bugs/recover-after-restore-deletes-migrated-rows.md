# `recover` after a restore left a migration's rows deleted

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** The only depot was restored and recovered from a laptop's snapshot. Both lost the rows that a migration had made of headquarters' own edits.

**Cause.** The same [run on stale rows](restored-headquarters-deletes-migrated-rows.md).

**Fix.** The same wait. A new edit of the restored site raises its clock without implying the lost edits, so `ShadowInputs` tracks its own clock from before the restore.

**Cost.** If the edits return only in a snapshot, that migration's late edits are listed instead of corrected.

**Tests.** `tests/system/corrections/recover_after_restore_deletes_migrated_rows.py`, `CorrectionInputHistoryTest`.
