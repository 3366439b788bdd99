# A slewed depot stayed undisputed

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A slow only depot refused two correct laptops two hours apart, and their edits moved back.

**Cause.** Two devices disputed a clock only if their offsets were within five minutes. Slewing had changed the offset by ten.

**Attempt, undone.** `ClockDisputes` also accepted a decrease that slewing explains. That caused clock33: two fast devices give a correct depot the same readings. The bug is open.

**Test.** `repro/history/slewed_depot_stays_undisputed.py`, an expected failure.
