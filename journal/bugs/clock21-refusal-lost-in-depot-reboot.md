# A correct refusal is lost in the only depot's reboot

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A rebooted only depot refused a fast tablet. Both rebooted before another device synced, and the tablet's edit won.

**Cause.** No site confirmed that boot of the depot.

**Fix.** A fast clock's refusal now counts unless the depot's clock is disputed; before, it needed a confirmation.
`ClockDisputes` publishes the boots in which other sites, a step, or a restart at the refused time contradict that clock.

**Cost.** [The opposite case](clock13-wrong-refusal-after-reboot.md) can leave equal readings: a depot boots two hours slow, refuses one rebooted device,
meets no other site, and is corrected while switched off for over 15 minutes. If that device also reboots before its next sync, its correct edits move back
by the refused offset, which `status` lists. No rule serves both histories, and the promise that a fast clock gains nothing decides.
`log.db` gains the table `refused_clock`, which a depot updates once a minute after a refusal.

**Tests.** `RebootedClockTest`; `repro/history/refusal_lost_in_depot_reboot.py`.
