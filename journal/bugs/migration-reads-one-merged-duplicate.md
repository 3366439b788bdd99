# A migration's INSERT read only one of two merged duplicates

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** `INSERT INTO stock SELECT ... JOIN part ON part.code = shelf.code` copied one of two parts with that UNIQUE code, and nothing was listed. Release 0.4.0 does the same.

**Cause.** `ViolatedIndexes` declared every violated index UNIQUE during each INSERT. SQLite ends an equality lookup on such an index at the first match.

**Fix.** It declares only the indexes of the tables that the statement or its triggers can write. If the statement's bytecode also reads such an index (upg60), that index stays plain, and the file is refused if the statement adds duplicates or needs the index as its conflict target.

**Cost.** A file of 0.4.0 that lost a row in this way gives another result when it runs again; see [upg62](upg62-previous-result-ends-corrections.md).

**What remains.** The bytecode is not examined for a statement of over 100,000 tokens, and does not show a join that SQLite omits because of the index. Both need a statement that reads the table that it writes, and neither was tried.

**Rejected.** A partial index that the planner cannot use matches no conflict target, and makes `NOT EXISTS` quadratic. Storing the SELECT's rows first would work, but must keep their types and the identities from which `RepeatableSql` derives keys.

**Tests.** `tests/system/migrations/migration_reads_one_merged_duplicate.py`, `FailedRunTest.insertReadsEveryMergedDuplicate`. `DataStatementTest`, `tests/system/migrations/insert_reads_one_duplicate_of_own_table.py`.
