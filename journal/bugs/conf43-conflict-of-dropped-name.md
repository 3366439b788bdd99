# A conflict kept a dropped name that another column had taken

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** Writing the lost value again overwrote unrelated data.
- **Cause:** The list kept the last name of a dropped table or column.
- **Fix:** Such a name gets the suffix ` (dropped)`. Existing entries get it at the next migration.
- **Cost:** None measured.
- **Test:** `ConflictTest`, `repro/history/conflict_of_dropped_name.py`.
