# A snapshot turned a duplicate key into an overwrite

- **Found by:** an independent, model-run test of the fixes to the conflict list.
- **Symptom:** An updated value that lost to an INSERT of the same key had the kind `overwritten` after a snapshot.
- **Cause:** The fix of conf10 raises the winning cell's replaced time, which removes its missing-row marker.
- **Fix:** For a snapshot, `ConflictRules` also reads the marker of the INSERT that wrote the cell.
- **Cost:** None measured.
- **Test:** `repro/history/snapshot_changes_duplicate_key_kind.py`.
