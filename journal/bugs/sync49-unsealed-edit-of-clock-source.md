# A late edit replaced a later, collected value

- **Found by** the generated histories, once a site with unsealed edits could again supply clocks in histories with clones.
- **Symptom.** A device showed a late edit that had lost, until the depot's next edit of that value arrived. No clone is needed.
- **Cause.** The depot had an unsealed edit of the value, and then merged the late edit into that row. Its reply had the earlier
  write's timestamp with the unsealed value, so the device did not recognize its own value and restored no clock.
- **Fix.** A reply includes the unsealed edits of every row, so the device awaits them.
- **Cost.** The late batch waits for the depot's next seal, as it already did for rows without such a merge.
- **Tests.** `HistoryRestorationTest.awaitsUnsealedEditOfRowThatSourceHasMergedSince`, and history 5801.
