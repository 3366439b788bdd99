# Recreated file

Found by an independent, model-run test of the operator's tools. A lost `data.db` was never fetched once the application had
created a table in its place.

**Cause.** Only a file without any object counted as lost.

**Fix.** One without Syncline's tables does too. It is copied to `corrupt-N` and replaced, and its own objects are kept. Each
start opens the file once more.

**Tests.** `repro/operations/missing_file_with_local_table.py`.
