# A slow clock was undercorrected after a common pause

**Found by** an independent, model-run test of clocks and collected history.

**Symptom.** A laptop and its only depot paused for two days. An edit under a clock 4,380 days slow moved by 4,378.

**Cause.** The pause looked like a step to the depot, so its refusal was not stored. The laptop's uptime measured only the sum of the pause and the step.

**Fix.** That of [clock1](clock1-unconfirmed-refusal.md): the refusal is stored, and counts when the depot accepts the laptop without having stepped again.

**Cost.** None.

**Tests.** `RestampingTest`; `repro/history/slow_clock_after_pause.py`, which fails on 0.2.0.
