# A depot's restart lost the first of two disagreeing devices

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** A slow depot restarted between refusing two correct laptops, and their edits moved back.

**Cause.** The disagreeing devices were only in memory.

**Fix.** The depot stores each device's last refusal until another site agrees with its clock.

**Cost.** `log.db` gains the table `refused_device`, with one write per refusal of a fast clock.

**Tests.** `repro/history/dispute_lost_in_depot_restart.py`, `RebootedClockTest`.
