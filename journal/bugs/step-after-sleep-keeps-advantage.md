# A wrong forward step after a sleep kept its advantage (time7)

**Found by** the author of [step pairing](../step-pairing.md), and again by an independent, model-run test of it. It was a regression, and never released.

**Symptom.** A tablet sleeps, edits, is set two hours fast five hours later, edits, and reboots into the right time. Its second edit beats a later one.

**Cause.** The readings equaled those of a slow resume that was corrected. `FaultSearch` chose that history if the step could have come within 30 minutes of the resume.

**Fix.** That rule is gone, and the anchor after a step stores whether a time service has confirmed it. Linux sets `maxerror` to 16 s at each step (`ntp_clear`), and only a time service
lowers it; systemd reads it the same way. An unconfirmed step is wrong, as in 0.4.0. Taking the latest possible time of the step was rejected: a wrong step just after a resume would still gain.
`timedatectl` was rejected because it would run under the write lock.

**Cost.** One column. If a person corrects a slow resume, or the system is not Linux, and the machine reboots before a check, right edits move back, as in 0.4.0.
That and the backward step are [time20](../clock-proofs.md). No real time service was run.

**Tests.** `step_after_sleep_keeps_advantage.py`, `SingleClockErrorTest`. The slow resumes of `corrected_errors_keep_true_times.py` and `CorrectedClockFuzzTest` are now corrected by a time service,
because they otherwise demand the opposite outcome for the same readings. Their former history is in `step_after_sleep_moves_right_edit.py`.
