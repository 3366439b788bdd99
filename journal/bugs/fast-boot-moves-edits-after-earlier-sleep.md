# A fast boot moved the right edits since an earlier sleep

**Found by** an independent, model-run test of [step pairing](../step-pairing.md). It was a regression, and never released.

**Symptom.** A laptop sleeps, edits under a right clock, boots two hours fast and is corrected. Its earlier edits move back two hours, and lose.

**Cause.** In `FaultSearch` a fast resume and a wrong boot have the same cost, and a tie goes to the earlier one.

**Fix.** A fast resume costs slightly more. Alone, that made seed 133 of `CorrectedClockFuzzTest` fail, and so did a cost for keeping a resume's error through a reboot.
The tie had hidden a second fault: after a drift, `StepSolver` no longer matched a sleep's gain, and added it to an earlier boot. It now keeps the position that `StepPairing` has chosen.

**Cost.** Edits under a fast resume keep their advantage if the error lasts through a reboot before any check, as in 0.4.0.

**Tests.** `fast_boot_moves_edits_after_earlier_sleep.py`; `CorrectedClockFuzzTest` for the second fault.
