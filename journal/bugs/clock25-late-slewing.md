# Late slewing left an advantage

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A tablet stayed two hours fast for a day after its refusal, edited, and was then slewed. Its edit beat a later one.

**Cause.** `SlewSolver` assumed that slewing starts at the refusal and never pauses. A laptop slews only while it is awake and online.

**Fix.** It assumes the latest and fastest slewing that reaches the passed check, as `StepSolver` does for an unobserved step.

**Cost.** Early and late slewing leave equal readings. So an edit made after early slewing, long before the next sync, moves back by up to the refused offset.

**Tests.** `RestampingTest`, `RestampingFuzzTest`; `repro/history/late_slewing_keeps_advantage.py`.
