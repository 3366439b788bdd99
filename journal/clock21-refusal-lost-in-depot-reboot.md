# A correct refusal is lost in the only depot's reboot

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A rebooted only depot refused a fast tablet. Both rebooted before another device synced, and the tablet's edit won.

**Cause.** No site confirmed that boot of the depot.

**Fix.** None is possible. In [the opposite case](clock13-wrong-refusal-after-reboot.md) the depot boots two hours later and two hours slow, and the device is correct.
Every stored reading is equal. A wrong depot is never confirmed and a correct one usually is, so an unconfirmed boot suggests a wrong depot.
Counting its refusals would move the correct edits of every device that it refused.

**Tests.** `repro/history/refusal_lost_in_depot_reboot.py`, an expected failure.
