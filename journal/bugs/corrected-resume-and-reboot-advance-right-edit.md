# Right edits gained two hours after a corrected resume and a reboot

- **Found by** an independent, model-run test of core replication under clock faults.
- **Symptom.** Edits after the correction moved forward two hours. After a slow resume they moved back.
- **Cause.** The correction was taken for the start of an error that the reboot ended.
- **Fix.** [Step pairing](../step-pairing.md) prefers a wrong resume and its correction to a wrong step. Edits under an unrefused slow resume stay, because a right edit would gain in the other history.
- **Cost.** A wrong step after a sleep, which a reboot ends before any check, can now read like a correction. See the limits in docs/clocks.md.
- **Tests.** `clocks/corrected_resume_and_reboot_advance_right_edit.py`, `clocks/corrected_errors_keep_true_times.py`, `CorrectedClockFuzzTest`.
