# A rebuild without the log omitted transformed columns

**Found by.** An independent, model-run test of the replication fixes.

**Symptom.** A rebuild without log.db did not list an UPDATE of a column that a migration had transformed.

**Cause.** `BatchReconstruction` skipped hidden columns, which have the timestamps of such writes.

**Fix.** Each write is encoded at a schema version that has its column. Dropped columns and tables have no clocks, so
their writes are not listed.

**Cost.** None.

**Tests.** `RemovedEditsTest`, `repro/replication/rebuild_omits_transformed_update.py`.
