# A fast boot moves the right edits since an earlier sleep (open)

**Found by** an independent, model-run test of [step pairing](../step-pairing.md). Release 0.4.0 does not have it.

**Symptom.** A laptop sleeps, edits under a right clock, boots two hours fast and is corrected. Its earlier edits move back two hours, and lose.

**Cause.** In `FaultSearch` a fast resume and a wrong boot have the same cost, and a tie goes to the earlier one.

**Fix.** None yet. Two attempts broke the tie: one more cost for every fast resume, and one more for keeping its error through a reboot. Each made seed 133 of
`CorrectedClockFuzzTest` fail; the first moved a right edit back by the sum of a later wrong boot and a later fast resume. That is probably a fault of `StepSolver`'s estimate for an
earlier boot, which the tie hides. Step pairing stays, because without it a wrong boot moves right edits by days.

**Cost.** None.

**Tests.** `fast_boot_moves_edits_after_earlier_sleep.py`, an expected failure.
