# One slow depot stopped a rebooted fleet

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** After every machine had rebooted, one depot of three was ten minutes slow, and the other two refused edits.

**Cause.** A majority never overruled a plausible earlier time.

**Fix.** A majority with a plausible time overrules any depot whose uptime does not confirm its clock.

**Cost.** Two fast depots and a correct one have the same readings. One error is likelier than two equal ones.

**Tests.** `ClockMonitorTest`, `RebootedClockTest`; `repro/history/slow_depot_stops_rebooted_fleet.py`.
