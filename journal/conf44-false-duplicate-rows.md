# `INSERT OR REPLACE` of existing rows gave `duplicate_rows`

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** Two sites listed `duplicate_rows`, although neither had added a row.
- **Cause:** Every INSERT counted as a new row.
- **Fix:** In part: an INSERT no longer counts if the row clock shows that the row existed. Open for a row without a clock (adopted or collected), because capture records its REPLACE like the INSERT of a new row. The script still fails.
- **Cost:** None measured.
- **Test:** `ConflictTest`, `repro/history/false_duplicate_rows.py`.
