# A stream never crossed a slow link between depots

**Found by.** An independent, model-run test of depots.

**Symptom.** At 56 kbit/s the receiver closed the connection every 30 s, inside the first frame.

**Cause.** Only whole frames counted as progress.

**Fix.** The bytes of an incomplete frame count too.

**Cost.** None.

**Tests.** `repro/depots/slow_depot_link_never_progresses.py`.
