# A deleted row returned during a merge of many late batches

- **Found by** an independent, model-run test of collected history.
- **Symptom.** Readers saw the row until the second group of batches applied.
- **Cause.** Clocks were restored for 4,000 batches at a time, and a replay took 50,000 batches or 500,000 edits, but later
  batches counted as applying together with them.
- **Fix.** In part: one selection has all late batches. A replay still takes at most 50,000 batches or 500,000 edits in one
  step, so the fault remains beyond that. One transaction for all was tried and reverted: with 2 million late edits a local
  writer waited 8.8 s for the lock instead of 0.08 s (one run each).
- **Cost.** The headers of all late batches are in memory, and one transaction marks them.
- **Tests.** `repro/history/many_late_batches_revive_row.py`; `repro/limits/large_late_replay_revives_row.py` still fails.
