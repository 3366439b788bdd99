# A tablet that resumed with a fast clock kept its advantage

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A correct only depot refused the tablet. After both rebooted, the tablet's earlier edit won.

**Cause.** The fix of clock30 trusted the tablet's uptime, which had the error too.

**Fix.** That fix is undone. Counting the devices that agree with the depot afterwards would cover only part: if none syncs before the reboots, a paused depot and a fast tablet leave the same readings. A fast clock must not win then.

**Cost.** clock30 is open again.

**Tests.** `repro/history/resumed_fast_tablet_keeps_advantage.py`, `RestampingTest`.
