# `restore` removed a conflict whose column the site wrote again

- **Found by:** an independent, model-run check of recorded histories.
- **Symptom:** After a restore and a sync from the log, the list was empty. 0.2.0 listed the conflict.
- **Cause:** `restore` merges the replaced file's own batches before any other site's, so the second write hid the first before its winner arrived.
- **Fix:** `restore` copies the replaced file's entries with its edits. If that file lacks batches of the backup, only certain entries are copied.
- **Cost:** None measured.
- **Test:** `RestoredConflictTest`, `repro/history/restore_omits_rewritten_conflict.py`.
