# A clock that is wrong at each boot moved right edits by days

- **Found by** an independent, model-run test of core replication under clock faults.
- **Symptom.** A time service set the clock two minutes after each boot. Offline edits were dated at the last sync, or with a fast clock moved back by the sum of the boots' errors.
- **Cause.** `StepSolver` gave each backward step the first gap that could contain a forward one, so all boots' errors began in the first gap.
- **Fix.** [Step pairing](../step-pairing.md) turns the correction in a boot without a check into a passed check. That was not enough twice. A right boot before a slow one was blamed for the regression, so its last anchor is a check too. And with a plain client no anchor measures the step, so `StepSolver` now keeps each boot's error within that boot.
- **Cost.** A wrong step in a boot without a check reads like a correction if no other evidence contradicts it.
- **Tests.** `clocks/slow_boot_clock_moves_right_edits.py`, `clocks/corrected_errors_keep_true_times.py`, `CorrectedClockFuzzTest`.
