# Four machines that boot with one error confirm each other

**Found by** an independent, model-run test of the clock fixes.

**Symptom.** An isolated depot and three tablets booted two hours fast, and their edits won.

**Cause.** Three rebooted sites are a [quorum](clock5-rebooted-depot-and-tablet.md).

**Fix.** None. An isolated office with correct clocks has the same readings after a power failure of two hours. That is likelier, and it must sync.
`status` shows `future_timestamp`, and each write that loses is in its author's conflict list.

**Tests.** `repro/history/four_fast_machines_confirm_each_other.py`, an expected failure.
