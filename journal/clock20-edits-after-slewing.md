# Edits made after slewing moved back

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** An edit made days after slewing had corrected a refused clock moved back by the whole error.

**Cause.** `StepSolver` explained the correction by one step after the last edit.

**Fix.** `SlewSolver` lowers the error in four levels. It ends at the passed check, or when chrony's default rate would have removed it since the last refusal.

**Cost.** No reading shows when slewing ran. If it starts later or runs slower, edits made long after the last refusal keep a part of the error.

**Tests.** `RestampingTest`; `repro/history/slewing_moves_edit_beyond_error.py`.
