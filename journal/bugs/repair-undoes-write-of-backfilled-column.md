# A repair undid a write of a backfilled column

**Found by** an independent, model-run test of the fixes of `repair`, before their release.

**Symptom.** A missed write of a column that an earlier migration had added and filled was undone, with exit code 1.

**Cause.** The backfill does not read that column, so every value fitted a copy from before the migration.

**Fix.** A copy cannot be from a schema version that lacked one of its columns.

**Cost.** None. If a later migration than the one that added the column fills it, the doubt remains.

**Tests.** `repair_undoes_write_of_backfilled_column.py`.
