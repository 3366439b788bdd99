# Statistics of a table with one row made merges quadratic (bound9)

- **Found by** an independent, model-run review.
- **Symptom.** After `PRAGMA optimize`, a merge of 20,000 UPDATEs with a trivial local trigger held the write lock for 48 s.
- **Cause.** If `sqlite_stat1` gives a table one row, SQLite scans it in every join, even on its rowid.
- **Failed attempt.** Rewriting the statement: with `CROSS JOIN` or a materialized subquery, `EXPLAIN QUERY PLAN` still showed the scan, and a rowid has no `INDEXED BY`.
- **Fix.** Before a seal or merge, `PlannerStatistics` deletes those statistics of replicated and internal tables, and makes all connections load the schema again.
- **Cost.** Such a table has SQLite's default estimates until the next ANALYZE. Until the next sync, an application's own bulk INSERT into it is still slow.
- **Tests.** `capture/analyzed_single_row_blocks_saves.py`, `BoundedWorkTest.mergeDeletesOnlySingleRowStatisticsOfReplicatedTables`.
