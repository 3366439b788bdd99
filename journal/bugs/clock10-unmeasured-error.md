# An unmeasured clock error is rounded up

**Found by** the simulator.

**Symptom.** An edit under an unmeasured error of 40 minutes moves back by an hour.

**Cause.** A regression shows the error minus the unknown time between its two readings.

**Fix.** None is possible. An error of 40 minutes that is corrected at once, and one of an hour that is corrected after 20 minutes,
leave the same readings. Without rounding the second keeps an advantage of 20 minutes. `status` lists the amount, and the conflict list any write that lost.

**Cost.** None.

**Tests.** `repro/limits/unmeasured_clock_error_rounded_up.py`, an expected failure.
