# An only depot deleted its history under a wrong date

**Found by** an independent, model-run test of clocks and collected history.

**Symptom.** `serve` ran for a minute a year ahead, and deleted that day's log and conflicts.

**Cause.** An only depot trusted the time of its start. It also stored its own check, which the next process took for a confirmation.

**Fix.** Retention needs an uptime that continues a time which another site has confirmed. `ConfirmedClockRecords` keeps such times across restarts.
One device suffices: with two required, a fleet with one active laptop would never truncate after a reboot. So a date that the only depot shares with a device still deletes.

**Cost.** After a reboot, an only depot deletes nothing until a device syncs.

**Tests.** `ClockMonitorTest`; `repro/history/only_depot_purges_under_wrong_date.py`.
