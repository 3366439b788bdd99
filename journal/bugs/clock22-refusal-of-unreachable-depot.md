# The refusal of an unreachable, unconfirmed depot is lost

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A rebooted, isolated depot refused a fast tablet, which rebooted and synced elsewhere while that depot was down. Its edit won.

**Cause.** No site had confirmed the depot's clock when the tablet sealed.

**Fix.** The refusal says whether the depot's clock is [disputed](clock21-refusal-lost-in-depot-reboot.md), and counts if it is not.
Waiting for that depot instead would let one lost depot stop the device's sync.

**Cost.** The first rebooted device that a slow, isolated depot refuses has the same readings. Its edits move back if it reboots
and syncs elsewhere before the dispute has spread.

**Tests.** `RebootedClockTest`; `repro/history/refusal_of_isolated_depot_lost.py`.
