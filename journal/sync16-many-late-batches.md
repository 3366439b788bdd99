# A deleted row returned during a merge of many late batches

- **Found by** an independent, model-run test of collected history.
- **Symptom.** Readers saw the row until the second group of batches applied.
- **Cause.** Clocks were restored for 4,000 batches at a time, and a replay took 50,000 batches or 500,000 edits, but later
  batches counted as applying together with them.
- **Fix.** One selection has all late batches, and one transaction applies them.
- **Cost.** Live edits wait for that transaction. If it is too large for the page writer, the SQL writer holds the write lock
  throughout.
- **Tests.** `repro/history/many_late_batches_revive_row.py`, `repro/limits/large_late_replay_revives_row.py`.
