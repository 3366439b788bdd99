# A migration ignored a declared `UNIQUE ON CONFLICT`

**Found by** an independent, model-run test of migrations.

**Symptom.** An INSERT of a duplicate refused the migration, where SQLite skips or replaces the row.

**Cause.** The copy that runs the file restored each constraint with CREATE UNIQUE INDEX, which has no conflict clause.

**Fix.** `ConflictClauses` turns those indexes into table constraints while data statements run. The planner also takes the
clauses from the catalog.

**Cost.** Two schema reloads for each such constraint and each run of data statements, on the copy.

**Tests.** `DataStatementTest`; `repro/schema/migration_ignores_conflict_clause.py`.
