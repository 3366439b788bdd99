# A second restore hid a lost write

- **Found by:** an independent, model-run test of the fixes to the conflict list.
- **Symptom:** After a restore of an older backup, an edit and a restore of a newer backup, the newer backup's unsent write lost unlisted.
- **Cause:** The fix of conf8 attributes every own write before the restore to the backup's original file.
- **Fix:** If the replaced file was itself restored without the backup's edits, only writes before that restore count as the original's. A restore into an empty directory has no such evidence, and batches do not identify their file, so that case remains open.
- **Cost:** A knowingly replaced write can be listed if its file exported unsent edits between the backup and the later write.
- **Test:** `repro/history/second_restore_hides_conflict.py`; `restore_into_empty_directory_hides_conflict.py` shows the open case.
