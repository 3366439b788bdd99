# A bulk UPDATE of large rows crashed `serve`

**Found by.** An independent, model-run test, as an OutOfMemoryError.

**Cause.** Each planning thread held copies of a stored row.

**Fix.** A row above 2 MiB sends the merge to SQL, which is slower.

**Test.** `repro/review/page_merge_of_large_rows.py`.
