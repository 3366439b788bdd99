# One merged duplicate disabled a migration's UNIQUE constraint

- **Found by** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom.** INSERT OR IGNORE, UPDATE and REPLACE published new duplicates.
- **Cause.** The copy that runs the file had a plain index for the whole table.
- **Fix.** `ViolatedIndexes` declares that index unique during INSERT statements. Doing so during an UPDATE or REPLACE deleted the
  existing duplicates, so those run unchecked, and the file is refused if they raise the number of duplicates.
- **Cost.** Two scans of a violated index for each run of such statements; not measured. The operator resolves the duplicates
  first. Statements that remove as many duplicates as they add are accepted, and `violations` lists the new ones.
- **Tests.** `DataStatementTest`, `repro/schema/duplicate_disables_conflict_clause.py`,
  `repro/schema/duplicate_disables_update_clause.py`.
