# `restore` made delivered writes count as undelivered

- **Found by:** an independent, model-run check of recorded histories.
- **Symptom:** A knowingly replaced write was listed as `overwritten`. 0.2.0 was not affected.
- **Cause:** A copied batch got the time of the restore as its `sealed_at`. The backup's unsent edits are also sealed again later.
- **Fix:** An acknowledged batch keeps its time. The seal time of an edit that a backup or an export had unsent proves nothing, so its entry is `undetermined`.
- **Cost:** None measured.
- **Test:** `CollectedConflictTest`, `repro/history/restore_lists_delivered_write.py`.
