# A refusal after the confirmation of an isolated depot was lost

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A laptop confirmed a rebooted, isolated depot, which then refused a fast tablet. The tablet's edit still won.

**Cause.** `ProvisionalRefusals` used only confirmed readings that follow the refusal.

**Fix.** An earlier one counts too. The refusal stays provisional, so a later correction of the depot still voids it.

**Tests.** `RestampingTest`; `repro/history/refusal_after_confirmation_lost.py`.
