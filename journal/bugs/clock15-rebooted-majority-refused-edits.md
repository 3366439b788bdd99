# Rebooted depots refused edits without headquarters

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** Two depots of three and the laptops rebooted with correct clocks while headquarters was down. No edit was accepted.

**Cause.** The [quorum](clock7-depots-with-one-wrong-time.md) needed an answer from every depot.

**Fix.** A majority of the depots suffices if its time is at most 35 days after its last agreement.

**Cost.** Two depots that were off for two hours and boot correctly have the same readings as two that boot at once and two hours fast.
The first is far likelier, so the second passes again.

**Tests.** `ClockMonitorTest`; `repro/history/rebooted_depots_refuse_without_headquarters.py`.
