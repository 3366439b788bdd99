# A site collected the tombstone of its own DELETE

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** A row returned after 42 days, and the site that had deleted it listed nothing.
- **Cause:** Own tombstones were collected after 40 days.
- **Fix:** A site keeps its tombstones, like its visible writes, until another write replaces them.
- **Cost:** One row clock for each row that the site has deleted, without a time limit.
- **Test:** `CollectedConflictTest`, `repro/history/old_delete_loses_unlisted.py`.
