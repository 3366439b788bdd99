# A deleted row returned during a merge of over 4,000 late batches

**Found by.** An independent, model-run test of collected history.

**Symptom.** Readers saw the row until the second group of batches applied.

**Cause.** Clocks were restored for 4,000 batches at a time, but later batches counted as applying together with them.

**Fix.** One selection has all late batches. A replay still takes at most 50,000 batches or 500,000 edits in one step,
so the fault remains beyond that.

**Cost.** The headers of all late batches are in memory, and one transaction marks them.

**Tests.** `repro/history/many_late_batches_revive_row.py`.
