# A failing full-text trigger stopped all merges

Found by an independent, model-run test of local objects. A depot reopened itself every second.

**Cause.** SQLITE_CORRUPT_VTAB counted as corruption of the file.

**Fix.** It counts as an error of the statement, so only the batch is held. The message advises a rebuild of the index.

**Cost.** None known.

**Test.** `repro/review/full_text_error_stops_merges.py`.
