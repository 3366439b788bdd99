# Slewing hid the correction of a refused clock

**Found by** an independent, model-run test of clocks and collected history.

**Symptom.** A tablet was refused as two hours fast, and chrony corrected it over a day. Its edit beat a later one.

**Cause.** Slewing changes the uptime too, so the clock seemed unmoved and the depot wrong.

**Fix.** A refusal counts without a step if slewing can explain it: nine times the error has passed, and the device's own uptime shows the error too.
After a reboot no uptime can, so the refusal must be [undisputed](clock21-refusal-lost-in-depot-reboot.md).
Of a series of refusals the first is now kept, since the last one measures only the rest of the error.

**Cost.** Edits made during the slewing move back by [an upper bound](clock25-late-slewing.md), which can exceed their error.

**Tests.** `RestampingTest`, `RestampingFuzzTest`; `repro/history/slewed_correction_keeps_advantage.py`, `repro/history/slewed_boot_error_keeps_advantage.py`.
