# A correction during a pause moves correct edits back

**Found by** `repro/faults/support/run_load.py`, seed 910.

**Symptom.** A laptop was refused as two hours fast, and corrected during a pause of 3.5 days. Its edits between the correction
and the next sync moved back two hours, and lost.

**Cause.** The uptime shows the step's size, but not its time: plain SQLite clients record only the wall clock, which never ran backward.
`Span.locateBackwardStep` then assumes the latest position.

**Fix.** None serves both histories. A laptop that makes those edits two hours earlier with the fast clock, and is corrected afterwards,
stores the same readings. Keeping their times would let that fast clock win. `status` lists the restamping, and the conflict list each write that lost.

**Cost.** The load checker reports a violation that these edits explain with the suffix `:clock31`. That needs a refusal, and a suspension longer than the error between the
last fast reading and the first correct edit. It ends with the site's next Syncline command or suspension.

**Tests.** `repro/limits/clock_correction_during_pause.py`, an expected failure. Its control is the other history.
