# The refusal of an unreachable, unconfirmed depot is lost

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A rebooted, isolated depot refused a fast tablet, which rebooted and synced elsewhere while that depot was down. Its edit won.

**Cause.** No site had confirmed the depot's clock when the tablet sealed.

**Fix.** None. The readings equal those of [a correct device and a slow depot](clock21-refusal-lost-in-depot-reboot.md).
Waiting for that depot would let one lost depot stop the device's sync.

**Tests.** `repro/history/refusal_of_isolated_depot_lost.py`, an expected failure.
