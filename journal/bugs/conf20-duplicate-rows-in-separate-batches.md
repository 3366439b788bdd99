# Rows replaced in two batches were not listed

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** `duplicate_rows` was missing if an online site committed its DELETE and INSERT separately.
- **Cause:** Only an INSERT in the same chunk marks a DELETE as a replacement.
- **Fix:** `ConcurrentDeletes` keeps two DELETEs of one row as a hidden entry until each author has inserted a row or its minute has passed.
- **Cost:** While the other site's INSERT is undecided, each merge of its batches scans the table's row clocks, without the write lock. A table has at most 1,000 entries.
- **Test:** `ConflictTest.listsRowsReplacedInSeparateBatches`, `repro/history/duplicate_rows_unlisted.py`.
