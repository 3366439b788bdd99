# An INSERT that read its own table lost IGNORE, or read one duplicate (mig61, upg75)

**Found by** a model-run review of the fix of [upg60](migration-reads-one-merged-duplicate.md).

**Symptom.** While a table had any merged duplicate, `migrate` refused an `INSERT OR IGNORE` that also read it, and a late duplicate failed the run. An INSERT of over 100,000 tokens, or one whose join SQLite omitted, read one of several duplicates.

**Cause.** One index served the lookups, which need it plain, and the conflict check, which needs it unique. It was left plain if the bytecode read it. That bytecode was compiled from the outline of a long statement, and under the unique index.

**Fix.** No query uses a violated index while it is unique, and a unique one always checks the new rows. `InsertSource` stores the rows of the SELECT first, under the plain index. If a trigger or DO UPDATE clause reads the index, a partial copy that no query can use checks the rows.

**Rejected.** A copy under an equivalent collation would also match a conflict target, but needs SQLite's collations in Java.

**Cost.** Such an INSERT writes its rows twice, and the copy takes one scan; not measured. An upsert is still refused before publication if its DO UPDATE clause or a trigger reads duplicates through its conflict target.

**Tests.** `DataStatementTest.insertReadsAndChecksIndexWithDuplicates` and `longInsertReadsEveryDuplicate`, `FailedRunTest.insertThatReadsItsTableIgnoresLateDuplicate`, `tests/system/migrations/insert_or_ignore_beside_duplicates.py`.
