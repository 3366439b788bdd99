# A restored headquarters undid a correction of 0.4.0 (upg61)

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** Headquarters was restored to before a late edit, regained its correction from a laptop, and sent another that undid it. The depot with the late edit was down.

**Cause.** `RunInputs.checkQueue` waits only for the inputs that a notice names, and 0.4.0 sent no notices.

**Fix.** A run that does not reproduce the rows of such a regained correction waits until headquarters has what every depot had accepted at the restore. The stored completeness watermark could not end that wait, because it advances twice a day.

**Rejected.** Sending the notices at the upgrade helps only if headquarters runs the new release before it is restored.

**Cost.** In that state, a new late edit of a corrected row also waits for every depot, with a warning. If no depot has the late edit any more, the correction is undone until a laptop returns it (corr70).

**Test.** `tests/system/upgrade/restore_undoes_previous_correction.py`.
