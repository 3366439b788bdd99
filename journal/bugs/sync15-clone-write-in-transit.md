# A late edit showed although a clone's write in transit beat it

- **Found by** the simulator.
- **Symptom.** The edit replaced a later, collected value until that write arrived.
- **Cause.** A write counted as applied if it preceded its author's greatest applied clock, which the other copy had raised.
- **Fix.** If the table does not show such a write, the late batch waits until the site has everything that the source of the
  clocks had.
- **Cost.** One further pull in that case.
- **Tests.** `ClonedSiteMergeTest`.
