# The loser of a tie was unlisted if a third write came first

- **Found by:** the simulator.
- **Symptom:** Of two copies' writes at one timestamp, one lost unlisted.
- **Cause:** The third write names that timestamp, and removes the value with which the other copy's would be compared.
- **Fix:** `SealedRows` reads that value from the copy's retained batch.
- **Cost:** It needs the batch, which is kept for at least 30 days, and reads at most 16 MiB of rows for each table of a merge.
- **Test:** `ClonedSiteMergeTest`.
