# One merged duplicate disabled a migration's conflict clauses

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** INSERT OR IGNORE published new duplicates.
- **Cause:** the copy that runs the file had a plain index for the whole table.
- **Fix:** `ViolatedIndexes` declares that index unique during INSERT statements.
- **Cost:** a plain INSERT of a duplicate now refuses the file, as without the merged duplicate. A statement with SET is still unchecked, because it would reject or replace the existing duplicates.
- **Tests:** `DataStatementTest`, `repro/schema/duplicate_disables_conflict_clause.py`.
