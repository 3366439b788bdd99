# A later wrong clock moved an edit that a time service had confirmed (time6, parts of time20 and time22)

- **Found by** a model-run review of the [clock proofs](../clock-proofs.md), which assume that no time service is in reach.
- **Symptom.** A laptop resumes with the right time and edits. It later resumes two hours fast, and is corrected. The right edit moves back, and loses to an earlier one.
- **Cause.** Either sleep can have begun the error, and `FaultSearch` takes the earlier one. Anchors read the time service's state only after a visible error.
- **Fix.** An anchor after a boot or sleep stores whether a time service has confirmed the clock since. Linux keeps `maxerror` through a sleep, but adds 500 µs in each
  second that the machine is awake, which bounds the confirmation's age. It counts if it follows a stored anchor of the same waking period, or if the boot has had no sleep.
  `FaultSearch` searches again with those anchors right, and takes that result unless it needs a further fault. So a wrong time server that a depot or its own step exposes changes nothing.
- **Rejected.** A confirmed anchor as a passed check: edits under a fast time server would keep their advantage. `maxerror` alone: it outlasts a fast resume.
- **Regression (fcl1).** An independent, model-run test of this fix found that ntpd lowers `maxerror` at its start, before any server has answered, so a fast edit kept its advantage.
  It also sets `esterror` to 16 µs then, which now counts as no confirmation. By their sources, chrony reports 16 s until it is synchronized, and timesyncd writes both only after an answer.
  `STA_UNSYNC` cannot decide: chrony leaves it set without `rtcsync`, and some releases of ntpd clear it at their start. `clocks/offline_ntpd_confirms_fast_edit.py` is the test.
- **Still open.** A waking period with one anchor, or without a confirmation between two anchors; Windows and macOS. Without a confirmation, the proofs apply.
- **Cost.** `is_synchronized` can be 2. On Linux, a process loads the native library at its first anchor after a boot or sleep without a passed check; not measured.
  A fast time server's error that only a later boot or resume shows is no longer taken off the confirmed edits. No real time service was run; the kernel's behavior is from its source.
- **Tests.** `clocks/time_service_confirms_right_edit.py`, `TimeServiceConfirmationTest`, `CorrectedClockFuzzTest.movesNoEditBeforeAConfirmation`.
