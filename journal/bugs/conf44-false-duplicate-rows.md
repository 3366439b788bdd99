# `INSERT OR REPLACE` of existing rows gave `duplicate_rows`

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** Two sites listed `duplicate_rows`, although neither had added a row.
- **Cause:** Every INSERT counted as a new row.
- **Fix:** In part: an INSERT no longer counts if the row clock shows that the row existed. Open for a row without a clock (adopted or collected), because capture records its REPLACE like the INSERT of a new row. The script still fails.
- **Second attempt:** The seal and `ConcurrentDeletes` ignored every INSERT of a row without a clock. Six cases of `ConflictTest` then missed a real `duplicate_rows`, because a new row has no clock either. Capture would have to look up the key of every INSERT and record the result.
- **Cost:** None measured.
- **Test:** `ConflictTest`, `repro/history/false_duplicate_rows.py`.
