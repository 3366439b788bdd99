# Upserts and exempt rows

## The problem

An upsert without a target updates the row of the first constraint that matches. An enforcing index omits exempt rows, so SQLite went on to the
next constraint and updated another row (cap23). `ExemptRowDifferentialTest` reproduced that in 17 of its first 20 cases. It needed no OR clause
if the other row matched a second UNIQUE constraint, which reading had missed.

A trigger sees a statement's OR clause, but not its upsert clause. Without `OR IGNORE` or `OR REPLACE`, failing the INSERT is always safe.

## Options under those two clauses

| Option | Outcome |
|---|---|
| Fail every INSERT with such a match | Built and rejected. The two clauses must never fail on a duplicate, and 3 of the 6 histories of `DuplicateMergeTest` did |
| Fail the `DO UPDATE`, and recognize the statement by an AUTOINCREMENT counter | Not built. Every INSERT would read `sqlite_sequence` |
| Fail the `DO UPDATE`, and recognize it by the statement's time and its inherited `OR ABORT` | Chosen. A table with a rowid key and one UNIQUE constraint needs no new trigger. The cost for other tables was not measured |

## What remains

A statement with both clauses can fire the same triggers with the same values as one without the upsert clause, although plain SQLite gives different results.
That is so if it matches only an exempt row, or if its WHERE rejects the other row. The test runs both statements, and the manual says not to combine the clauses.
An explicit `UPDATE OR ABORT` in the millisecond of an ignored INSERT of that kind also looks like its `DO UPDATE`, and fails.
