# A corrected fast resume moved the edits before the sleep

- **Found by** an independent, model-run test of core replication under clock faults.
- **Symptom.** Every unsent edit before the sleep moved back two hours, labeled `measured`.
- **Cause.** The uptime shares a resume's error, so only the correction was a step. `AnchorSolver` took it for a step of the fleet's time. Sleep was considered only for refusals.
- **Fix.** [Step pairing](../step-pairing.md) adds the gain to the sleep's span, which replaces the rule for refusals. A gain that differed from the step by a small adjustment was at first not matched and counted twice; it now takes the step's size. The first anchor after a sleep is kept. A step that the depots report for the whole fleet is paired with no sleep.
- **Cost.** One stored anchor for each sleep until the next sync.
- **Tests.** `clocks/corrected_resume_moves_earlier_edit.py`, `CorrectedClockFuzzTest`.
