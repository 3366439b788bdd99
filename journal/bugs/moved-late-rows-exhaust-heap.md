# Late rows that a file moves exhausted headquarters' heap

**Found by** an independent, model-run test of migrations.

**Symptom.** With 200,000 late rows of ten columns, `serve` exited with OutOfMemoryError at every start.

**Cause.** The detector kept one object for each late cell of a deleted row.

**Fix.** `DiscardedWriteSearch` replaces each late value and runs the file again; see [listing by experiment](../listing-by-experiment.md). Its candidates are in temporary tables. Their first version had an untyped column, which kept SQLite from using the index and made each chunk quadratic; the script now waits for the search.

**Cost.** At least one more run of the file after each correction.

**Tests.** `tests/system/corrections/moved_late_rows_exhaust_heap.py`.
