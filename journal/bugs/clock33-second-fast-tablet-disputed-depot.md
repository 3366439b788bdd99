# Two fast tablets with different errors disputed a correct depot

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** The first tablet was corrected by slewing, and its earlier edit won.

**Cause.** The fix of clock27 took the second, smaller offset for slewing of a slow depot.

**Fix.** That fix is undone. Withdrawing the dispute at an early confirmation would cover only part: after a later one, a slewed depot and two fast tablets leave the same readings. A fast clock must not win then.

**Cost.** clock27 is open again.

**Tests.** `repro/history/second_fast_tablet_disputes_depot.py`, `RebootedClockTest`.
