# A wrong refusal survived the depot's reboot

**Found by** an independent, model-run test of the fixes for clients and clocks.

**Symptom.** An only depot booted two hours slow, refused a laptop, and rebooted with the right time. The laptop's later edits moved back.

**Cause.** An only depot verifies itself, and that made its refusal count.

**Fix.** A depot that returns from a restart with the refused time [disputes its refusals](clock21-refusal-lost-in-depot-reboot.md).
The first fix counted only confirmed boots, and left a fast tablet its advantage.

**Cost.** A correction during a longer outage is not recognized.

**Tests.** `RebootedClockTest`; `repro/history/wrong_refusal_survives_depot_reboot.py`.
