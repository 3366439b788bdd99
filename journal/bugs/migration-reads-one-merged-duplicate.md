# A migration's INSERT read only one of two merged duplicates

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** `INSERT INTO stock SELECT ... JOIN part ON part.code = shelf.code` copied one of two parts with that UNIQUE code, and nothing was listed. Release 0.4.0 does the same.

**Cause.** `ViolatedIndexes` declared every violated index UNIQUE during each INSERT. SQLite ends an equality lookup on such an index at the first match.

**Fix.** It declares only the indexes of the tables that the statement or its triggers can write. For a statement that also reads such a table (upg60), see [mig61](mig61-insert-or-ignore-refused.md).

**Cost.** A file of 0.4.0 that lost a row in this way gives another result when it runs again; see [upg62](upg62-previous-result-ends-corrections.md).

**Tests.** `tests/system/migrations/migration_reads_one_merged_duplicate.py`, `FailedRunTest.insertReadsEveryMergedDuplicate`. `DataStatementTest`, `tests/system/migrations/insert_reads_one_duplicate_of_own_table.py`.
