# A site never collected its own tombstones

- **Found by:** an independent, model-run test of the fixes to the conflict list.
- **Symptom:** The file of a laptop that inserts and deletes rows grew without bound.
- **Cause:** The fix of conf5 kept own tombstones without a time limit.
- **Fix:** They are collected 400 days, a depot's default history, after the horizon passes them.
- **Cost:** A DELETE that loses later than that is not listed. The file grows for 410 days, against 40 in 0.2.0.
- **Test:** `CollectedConflictTest.collectsOwnTombstoneAfterTheDepotHistory`, `repro/history/own_tombstones_grow_without_bound.py`.
