# Slewing hid the correction of a refused clock

**Found by** an independent, model-run test of clocks and collected history.

**Symptom.** A tablet was refused as two hours fast, and chrony corrected it over a day. Its edit beat a later one.

**Cause.** Slewing changes the uptime too, so the clock seemed unmoved and the depot wrong.

**Fix.** A confirmed depot's refusal counts without a step if slewing can explain it: nine times the error has passed, and the device's own uptime shows the error too.
A clock that boots fast [keeps its advantage](clock18-paused-depot-refusal.md): `repro/history/slewed_boot_error_keeps_advantage.py`, an expected failure.
Of a series of refusals the first is now kept, since the last one measures only the rest of the error.

**Cost.** Edits made during the slewing move back by [an estimate](clock20-edits-after-slewing.md), which can exceed their error.

**Tests.** `RestampingTest`; `repro/history/slewed_correction_keeps_advantage.py`.
