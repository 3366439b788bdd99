# Edits made after slewing moved back

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** An edit made days after slewing had corrected a refused clock moved back by the whole error.

**Cause.** `StepSolver` explained the correction by one step after the last edit.

**Fix.** `SlewSolver` lowers the error in four levels. It ends at the passed check.

**Cost.** No reading shows when slewing ran. Edits made long before that check [still move back](clock25-late-slewing.md), by at most the refused offset.

**Tests.** `RestampingTest`; `repro/history/slewing_moves_edit_beyond_error.py`.
