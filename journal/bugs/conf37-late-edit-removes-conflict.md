# A late edit removed a conflict that a snapshot had listed

- **Found by:** an independent, model-run check of recorded histories.
- **Symptom:** The entry disappeared when an edit arrived whose author had collected the row clock. 0.2.0 kept it.
- **Cause:** That edit counted as the earliest successor, although the snapshot had omitted an earlier one.
- **Fix:** `_syncline_meta` stores `loaded_snapshot_clock`. An entry whose winner is no later becomes `undetermined`.
- **Cost:** Such an entry also stays if the snapshot omitted nothing.
- **Test:** `CollectedConflictTest`, `repro/history/late_write_removes_snapshot_conflict.py`.
