# Several clock errors misdate an edit

**Found by** the simulator.

**Symptom.** A clock read 2099 twice around a pause of eight hours, and a right edit between them moved back by eight hours.

**Cause.** The pause hid a part of the first correction.

**Fix.** Partial. A later step of exactly the refused offset shows that the clock was right before it. The kind stays open:
two unobserved steps of one hour leave the same readings as one of two hours; see [restamping](../restamping.md).

**Cost.** None measured.

**Tests.** `RepeatedClockErrorTest`, whose expected failure is now the undecidable case.
