# A restored headquarters undoes a correction of 0.4.0 (upg61, open)

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** Headquarters was restored to before a late edit, regained its correction from a laptop, and sent another that undid it. The depot with the late edit was down.

**Cause.** `RunInputs.checkQueue` waits only for the inputs that a notice names, and 0.4.0 sent no notices.

**Options.** None was implemented. Sending the notices at the upgrade helps only if headquarters runs the new release before it is restored. Waiting after each regained correction without a notice has no end condition, because that correction does not name its inputs.

**Test.** `tests/system/upgrade/restore_undoes_previous_correction.py`, an expected failure.
