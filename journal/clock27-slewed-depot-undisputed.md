# A slewed depot stayed undisputed

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A slow only depot refused two correct laptops two hours apart, and their edits moved back.

**Cause.** Two devices disputed a clock only if their offsets were within five minutes. Slewing had changed the offset by ten.

**Fix.** `ClockDisputes` also accepts a decrease that slewing explains, unless another site agreed with the depot between the refusals.

**Cost.** Two fast devices can dispute a correct, isolated depot in the same way, if the second is less fast.

**Tests.** `repro/history/slewed_depot_stays_undisputed.py`, `RebootedClockTest`.
