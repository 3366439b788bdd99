# A deleted row returned during a merge of many late batches

- **Found by** an independent, model-run test of collected history.
- **Symptom.** Readers saw the row until the second group of batches applied.
- **Cause.** Clocks were restored for 4,000 batches at a time, and a replay took 50,000 batches or 500,000 edits, but later
  batches counted as applying together with them.
- **Fix.** One selection has all late batches. Each stores the held writes that hide a timestamp of its rows, and a replay commits
  only groups that include those writes (`ReplayPlanner`). A batch whose required write has become blocked awaits its clocks again.
- **Given up** for one group beyond a commit of the page writer, or beyond a step if the SQL writer must take it. No site has the
  hidden timestamp, so any state inside the group is a guess. One SQL transaction was tried and reverted: with 2 million late
  edits a local writer waited 8.8 s for the lock instead of 0.08 s (one run each).
- **Cost.** The headers of all late batches are in memory. A live edit can wait for a whole group. If a group fails, its first
  batch is listed as `apply_error`. `_syncline_held` has the column `required_clocks`.
- **Tests.** `AwaitedWriteTest`, with an expected failure; `repro/history/many_late_batches_revive_row.py`,
  `repro/limits/large_late_replay_revives_row.py`.
