# A migration's INSERT into `sqlite_sequence` was ignored

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** Keys started at 1 instead of 1001.
- **Cause.** The fix of pub56 had already inserted a counter of 0, and SQLite reads the first row of a name.
- **Fix.** No counter is inserted for a table that never had a key.
- **Cost.** None.
- **Tests.** `repro/regressions/migration_ignores_initial_counter.py`.
