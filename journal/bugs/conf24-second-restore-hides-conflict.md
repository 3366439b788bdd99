# A second restore hid a lost write

- **Found by:** an independent, model-run test of the fixes to the conflict list. The simulator found it with a clone (seed 221).
- **Symptom:** After a restore of an older backup, an edit and a restore of a newer backup, the newer backup's unsent write lost unlisted.
- **Cause:** The fix of conf8 attributed every own write before the restore to the backup's original file.
- **Fix:** A batch ends with the timestamps of the edits that it has folded, and of their successors. A first version listed only the former, and hid a clone's overwrite (simulator seeds 9 and 16). Only that evidence (`FoldedEdits`) clears a conflict. Without it, a backup's write that its original can have replaced is `undetermined`.
- **Cost:** A batch with folded edits gains a chunk with their timestamps. A knowingly replaced write is `undetermined` if an earlier release sealed its successor, or that arrives in a snapshot.
- **Test:** `ConflictTest`; in `repro/history/`, `second_restore_hides_conflict.py`, `restore_into_empty_directory_hides_conflict.py` and `old_release_relays_folded_batch.py`.
