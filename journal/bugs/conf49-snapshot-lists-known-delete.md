# A snapshot listed a knowingly deleted write as `deleted`

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** The author listed the write if a third site, which lacked it, also deleted the row.
- **Cause:** A row clock kept what superseded cells had replaced, but not what a superseded DELETE had.
- **Fix:** It also keeps the column times of such a DELETE. Clocks that are already stored do not change.
- **Cost:** A snapshot can give `undetermined` for an earlier lost write of that column.
- **Test:** `repro/history/snapshot_lists_known_delete.py`.
