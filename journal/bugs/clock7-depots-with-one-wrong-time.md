# Depots that booted with one wrong time verified each other

**Found by** the simulator.

**Symptom.** Two of four depots booted two hours fast, and their edit beat a later one.

**Cause.** A majority of the reached depots sufficed.

**Fix.** Without a steady clock or [three other sites](clock5-rebooted-depot-and-tablet.md), most of all depots must agree.
A majority that boots with one plausible error [still passes](clock15-rebooted-majority-refused-edits.md): `repro/history/fast_depot_majority.py`, an expected failure.
An error that every witness shares reads like a pause of that length, so no rule can find it; see [restamping](../restamping.md).

**Cost.** If all machines have rebooted and half of the depots are missing, the rest accept no edits until four sites agree.

**Tests.** `RebootedClockTest`, the simulator's `ClockFaults`; `repro/history/k11_two_fast_depots.py`.
