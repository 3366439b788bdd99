# A time service's late confirmation did not count

- **Found by** an independent, model-run test of [the fix for a step after a sleep](step-after-sleep-keeps-advantage.md). It was a regression of that fix, and never released.
- **Symptom.** A slow resume was corrected, and a time service confirmed the clock after the next save. After a reboot, later edits moved back.
- **Cause.** `FaultSearch` read only the first anchor after the step.
- **Fix.** Any anchor before the next step, slewing or reboot confirms it, and the first such anchor is kept.
- **Cost.** One more stored anchor.
- **Tests.** `clocks/late_confirmation_moves_right_edit.py`, `CorrectedClockFuzzTest`.
