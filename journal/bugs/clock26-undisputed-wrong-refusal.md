# An undisputed wrong refusal moves correct edits

**Found by** the analysis for [counting undisputed refusals](clock21-refusal-lost-in-depot-reboot.md).

**Symptom.** A correct laptop's edits move back by the offset of a slow depot that nothing else contradicted.
So do edits made [after slewing has ended](clock25-late-slewing.md).

**Cause.** A fast laptop and a correct depot, or later slewing, leave the same readings.

**Fix.** None serves both histories. `status` lists the restamping, and the conflict list each write that lost by it.

**Tests.** `RepeatedClockErrorTest`, as an expected failure.
