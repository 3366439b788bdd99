# A rebooted depot and a rebooted tablet confirmed each other

**Found by** an independent, model-run test of clocks and collected history.

**Symptom.** A cut-off depot and a tablet both booted two hours fast. The tablet's edit was sealed, spread, and beat a later one.

**Cause.** Two clocks without a measured past weighed as much as one with it.

**Fix.** A rebooted depot needs a quorum: one site whose uptime continues a passed check, three other rebooted sites, or the [other depots](clock7-depots-with-one-wrong-time.md).
Without the three sites, a cut-off office could not sync after a power failure. Four machines that boot with one error still pass.

**Cost.** Until then devices pull and keep their edits.

**Tests.** `RebootedClockTest`, `ClockMonitorTest`; `repro/history/isolated_depot_confirmed_by_fast_tablet.py`.
