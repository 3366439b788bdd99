# A copy's update of a deleted row stayed in the quarantine

- **Found by:** the simulator (seed 73).
- **Symptom:** A cloned laptop counted one `missing_row` edit although nothing was held.
- **Cause:** It had collected the row's tombstone before the other copy's update arrived, so the row seemed to have vanished without a DELETE.
- **Fix:** A received own update of a missing row from before the horizon is listed as `deleted`, without a winner.
- **Cost:** None measured.
- **Test:** `CollectedConflictTest.listsUpdateOfACopyAsDeletedAfterTheTombstoneIsCollected`.
