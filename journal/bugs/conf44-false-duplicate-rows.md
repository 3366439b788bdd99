# `INSERT OR REPLACE` of existing rows gave `duplicate_rows`

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** Two sites listed `duplicate_rows`, although neither had added a row.
- **Cause:** Every INSERT counted as a new row.
- **Fix:** In part: an INSERT no longer counts if the row clock shows that the row existed. Open for a row without a clock (adopted or collected), because capture records its REPLACE like the INSERT of a new row. The script still fails.
- **Second attempt:** The seal and `ConcurrentDeletes` ignored every INSERT of a row without a clock. Six cases of `ConflictTest` then missed a real `duplicate_rows`, because a new row has no clock either. Capture would have to look up the key of every INSERT and record the result.
- **No hint can be both complete and always true (open17):** Two laptops each run `DELETE FROM line WHERE id = 1` and then insert one new line of the same job. In one history both replace line 1, and the job now has that line twice. In the other both cancel line 1 and add different work, and nothing is duplicated. The statements, values and times are the same, so a hint is false in the second history or missing in the first. An independent, model-run review accepts that as a proof. It does not cover the script's REPLACE, for which the second attempt failed and the lookup in capture is untried.
- **Cost:** None measured.
- **Test:** `ConflictTest`, `repro/history/false_duplicate_rows.py`.
