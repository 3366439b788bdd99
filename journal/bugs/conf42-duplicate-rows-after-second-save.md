# `duplicate_rows` was unlisted after a second save

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** The table had both sets of rows, and one site listed nothing.
- **Cause:** The search for the other site's INSERT read only visible rows.
- **Fix:** It also reads the INSERT that a DELETE of that site names.
- **Cost:** None measured.
- **Test:** `ConflictTest`, `repro/history/duplicate_rows_after_second_save.py`.
