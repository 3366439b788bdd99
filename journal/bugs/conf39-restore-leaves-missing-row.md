# `restore` left a merged update in the quarantine

- **Found by:** an independent, model-run check of recorded histories.
- **Symptom:** The update stayed `missing_row`, and its conflict `undetermined`, after its row had been deleted.
- **Cause:** `restore` merged the update before another site's INSERT of the row, and the DELETE did not reclassify the entry.
- **Fix:** A DELETE that the update had not seen makes it `deleted`. `restore` also copies the replaced file's entries.
- **Cost:** None measured.
- **Test:** `RestoredConflictTest`, `repro/history/restore_leaves_missing_row.py`.
