# A wrong refusal survived the depot's reboot

**Found by** an independent, model-run test of the fixes for clients and clocks.

**Symptom.** An only depot booted two hours slow, refused a laptop, and rebooted with the right time. The laptop's later edits moved back.

**Cause.** An only depot verifies itself, and that made its refusal count.

**Fix.** A refusal counts only if another site has confirmed that boot of the depot, [before or afterwards](clock12-refusal-lost-on-failover.md).

**Cost.** If no device passes a check during that boot, and a reboot hides the correction of a tablet that really was fast, its edits keep their times.

**Tests.** `RebootedClockTest`; `repro/history/wrong_refusal_survives_depot_reboot.py`.
