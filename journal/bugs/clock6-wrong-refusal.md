# A wrong refusal moved a correct laptop's edits

**Found by** an independent, model-run test of clocks and collected history.

**Symptom.** An only depot booted two hours slow and refused a laptop. After the laptop's reboot, its later edits moved back two hours.

**Cause.** The laptop's own uptime was the only evidence against a refusal.

**Fix.** The depot's step voids it; see [clock1](clock1-unconfirmed-refusal.md).

**Cost.** None measured.

**Tests.** `RestampingTest`; `repro/history/wrong_refusal_moves_edits.py`.
