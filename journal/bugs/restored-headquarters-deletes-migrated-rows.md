# A restored headquarters deleted a migration's rows on every site

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** After a restore from a backup that preceded a corrected migration, every site lost the rows that the file had made of later edits. Nothing was listed.

**Cause.** Headquarters ran the file on its stale rows and sent the difference. The missing edits then came in a snapshot, which ended corrections, so the DELETEs stayed.

**Fix.** The first run waits for the migration's `appliedClocks`, unless a trial run shows that the result does not depend on the missing edits. Regained edits enter the shadow together. Waiting for the clocks alone failed: a generated history lost an envelope of headquarters for good, and waited for ever. See [Inputs of a correction](../correction-inputs.md).

**Cost.** Corrections wait, with a warning, while such edits are missing.

**Tests.** `tests/system/corrections/restored_headquarters_deletes_migrated_rows.py`, `CorrectionInputHistoryTest`.
