# A 0.2.0 depot's wrong refusal counted as slewing

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** An only depot on 0.2.0 booted slow and refused an upgraded laptop, whose edits moved back 20 hours later.

**Cause.** That release verifies itself and sends no reading that could void the refusal.

**Fix.** The device's [uptime must show the error too](clock18-paused-depot-refusal.md).

**Tests.** `RestampingTest`; `repro/history/old_depot_wrong_refusal_moves_edits.py`.
