# A restored headquarters undid a sent correction

**Found by** an independent, model-run test of limits that the manual admitted.

**Symptom.** A device that showed the corrected `done` returned to `new` until an unreachable depot came back.

**Cause.** Headquarters regained the correction before its late edit, and a correction did not name its inputs.

**Fix.** A notice with the input clocks precedes each correction, and no run starts without those edits. Clocks cannot tell two forks of one author apart, so the late edits of two restored copies of one site can still be undone until they arrive. See [Inputs of a correction](../correction-inputs.md).

**Cost.** One small batch for each correction.

**Tests.** `tests/system/corrections/restored_headquarters_undoes_correction.py`, `CorrectionInputHistoryTest`.
