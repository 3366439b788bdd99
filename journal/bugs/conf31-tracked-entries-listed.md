# The conflict list included hidden entries

- **Found by:** a model-run review of the fixes to the conflict list.
- **Symptom:** `Conflicts.forEachConflict`, which `syncline conflicts` prints, returned knowingly replaced writes with the kind `tracked`.
- **Cause:** The change that streams the list dropped the filter from its query.
- **Fix:** The query has the filter again.
- **Cost:** None.
- **Test:** `CollectedConflictTest.omitsTrackedWritesFromTheList`.
