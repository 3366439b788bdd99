# A restored headquarters and its depot waited for each other

- **Found by** an independent, model-run test of load under faults.
- **Symptom.** Headquarters never caught up, and the depot held its edits as `history`.
- **Cause.** The backup had an unsent edit from before the depot's horizon. Headquarters refused the depot's snapshot until the
  depot had merged that edit, and the depot refused headquarters' clocks until it had caught up.
- **Fix.** After three refused snapshots, headquarters merges the next one as `recover` does. It keeps its own clocks, and can
  then serve them.
- **Cost.** The lost edits whose clocks the depot has collected are dated at its horizon, or at the last lost batch.
- **Tests.** `repro/faults/restored_headquarters_history_deadlock.py`.
