# Depots that booted with one wrong time verified each other

**Found by** the simulator.

**Symptom.** Two of four depots booted two hours fast, and their edit beat a later one.

**Cause.** A majority of the reached depots sufficed.

**Fix.** Without a steady clock or [three other sites](clock5-rebooted-depot-and-tablet.md), every depot must have answered, and most must agree.
A dissenter is overruled only if it has stepped, or has rebooted with a later time or with one before the last agreement.
An error that every witness shares reads like a pause of that length, so no rule can find it; see [restamping](restamping.md).

**Cost.** If all machines have rebooted and one depot is missing or slow, the rest accept no edits until four sites agree.

**Tests.** `RebootedClockTest`, the simulator's `ClockFaults`; `repro/history/k11_two_fast_depots.py`.
