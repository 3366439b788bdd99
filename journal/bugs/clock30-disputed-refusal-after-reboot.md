# A paused depot's refusal counted after both machines rebooted

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A correct laptop's edits moved back, although its uptime contradicted the refusal.

**Cause.** `ClockHistory` compared only unconfirmed refusals with the uptime, and a paused depot stays confirmed.

**Attempt, undone.** A disputed refusal was void if the uptime ruled out its offset. That caused clock32: a resume from suspend can put the error into the uptime too. The bug is open.

**Test.** `repro/history/disputed_refusal_counts_after_reboot.py`, an expected failure.
