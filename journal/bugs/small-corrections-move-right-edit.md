# Small corrections of drift added up to an error

- **Found by** an independent, model-run test of core replication under clock faults.
- **Symptom.** Four weekly corrections of two minutes moved right edits back by eight minutes.
- **Cause.** The uptime drifts with the clock, so only the corrections were steps, and their sum was carried to earlier edits.
- **Fix.** [Step pairing](../step-pairing.md) searches with and without the steps of up to five minutes. Ignoring them on every tie made a rough correction with a fine one inexact, so a tie ignores them only if they total over five minutes.
- **Cost.** An edit that moves for another error can be off by the drift, at most five minutes.
- **Tests.** `clocks/small_corrections_move_right_edit.py`, `CorrectedClockFuzzTest`.
