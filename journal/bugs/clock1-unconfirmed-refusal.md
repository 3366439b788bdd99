# A refused fast tablet kept its advantage

**Found by** an independent, model-run test of clocks and collected history.

**Symptom.** A depot that had restarted while cut off refused the tablet. After a reboot with the right time, the tablet's edit beat one
made an hour later.

**Cause.** Only the refusal of a depot that its peers had verified in this process was stored.

**Fix.** A refusal is final if the depot is verified and its uptime continues a confirmed time. Any other is stored with a reading of the depot's clock and
uptime (`ProvisionalRefusals`). The next Welcome has another reading, which shows whether the depot's clock stepped. If the depot has
rebooted again, or the device goes to another depot, nothing decides it, and the refusal counts only if the depot was verified.

**Cost.** An optional field of three numbers in Welcome and Refusal, which earlier releases ignore.

**Tests.** `RestampingTest`; `repro/history/unverified_refusal_keeps_advantage.py`, `repro/history/rebooted_depot_refusal.py`.
