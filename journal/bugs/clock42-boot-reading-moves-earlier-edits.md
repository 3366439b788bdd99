# A reading after a boot with a wrong clock moves earlier edits (open)

- **Found by** an independent, model-run test of the fixes to clocks.
- **Symptom.** Correct unsent edits of the previous boot move back, and can lose.
- **Cause.** Since clock35 and clock38, more commands store a reading, which measures the correction. No reading dates the start of the error, so `StepSolver` assumes the earliest possible one, as in clock10.
- **Fix.** None. A clock that was already fast before the reboot leaves the same readings, and assuming the reboot would let its edits win. Those fixes stay, because without them a fast clock wins.
- **Cost.** None.
- **Tests.** `repro/history/boot_reading_moves_earlier_edits.py` fails.
