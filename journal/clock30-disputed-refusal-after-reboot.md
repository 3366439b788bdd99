# A paused depot's refusal counted after both machines rebooted

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A correct laptop's edits moved back, although its uptime contradicted the refusal.

**Cause.** `ClockHistory` compared only unconfirmed refusals with the uptime, and a paused depot stays confirmed.

**Fix.** A disputed refusal is void if its offset exceeds what the measured steps and slewing since the last passed check can have caused.

**Cost.** If that check is older than nine times the offset, a wrong time server can have slewed the laptop. The readings are then the same, and the laptop still counts as fast.

**Tests.** `repro/history/disputed_refusal_counts_after_reboot.py`.
