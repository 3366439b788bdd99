# A restored laptop named writes as seen that it did not show

- **Found by:** an independent, model-run check of recorded histories.
- **Symptom:** Another site's write lost unlisted. 0.2.0 listed it.
- **Cause:** `restore` recorded the replaced file's row clocks as seen for every edited row, also for the backup's edits and for later ones.
- **Fix:** They count only for the edits that came from the replaced file.
- **Cost:** None measured.
- **Test:** `RestoredConflictTest`, `repro/history/restored_laptop_hides_other_conflict.py`.
