# A paused depot's refusal moved correct edits

**Found by** an independent, model-run test of the fixes for clients and clocks.

**Symptom.** A cut-off depot lost two hours in a pause and refused a correct laptop, whose later edits moved back.

**Cause.** The first fix of [clock1](clock1-unconfirmed-refusal.md) made a refusal final if the uptime was continuous, and a pause stops
both clocks.

**Fix.** Such a refusal counts, but stays provisional unless the depot is verified too.

**Cost.** None measured.

**Tests.** `repro/history/paused_depot_refusal_moves_edits.py`.
