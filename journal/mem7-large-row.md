# Comparing one large row crashed `serve`

**Found by.** An independent, model-run test, as an OutOfMemoryError.

**Cause.** Rows were encoded whole to be hashed.

**Fix.** Scans and digests hash one value at a time. `TableRows.findValues` still loads a whole row.

**Test.** `repro/review/large_row_stops_depot.py`.
