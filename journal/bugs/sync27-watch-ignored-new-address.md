# A watching device ignored a depot's new address

**Found by.** An independent, model-run test of regressions.

**Symptom.** It pushed nothing although another command had stored the address.

**Cause.** It read the control records of other processes only while connected.

**Fix.** It also reads them with each heartbeat between rounds.

**Cost.** One lookup a second while offline.

**Tests.** `repro/regressions/watch_ignores_new_depot_address.py`.
