# `skip` did not release subscribed laptops

**Found by** an independent, model-run test of partitioned fleets.

**Symptom.** A restored headquarters wrote before the operator ran `skip`. A two-region laptop went on holding the successors.

**Cause.** `listHashesToSkip` took only the links above the author's greatest applied clock, which the new branch had raised.

**Fix.** It takes each link of the gap that the applied chain does not contain.

**Cost.** None.

**Tests.** `tests/system/sync/skip_does_not_release_subscribed_laptop.py`.
