# A wrong forward step after a sleep keeps its advantage (open)

**Found by** the author of [step pairing](../step-pairing.md), and again by an independent, model-run test of it. Release 0.4.0 does not have it.

**Symptom.** A tablet sleeps, edits, is set two hours fast five hours later, edits, and reboots into the right time. Its second edit beats a later one.

**Cause.** The readings equal those of a slow resume that a time service corrected just after the first edit. `FaultSearch` takes the earliest time at which the step can have happened.

**Fix.** None yet. Taking the latest time restores 0.4.0's outcome, which moves the right edits after a corrected slow resume back. That fault needs no wrong step, so it was judged the more likely one.
Not tried: an anchor that records whether a watcher saw the step happen, which would decide the case wherever one runs.

**Cost.** None.

**Tests.** `step_after_sleep_keeps_advantage.py`, an expected failure.
