# A joining site lacks the local rows that a migration selects (open, local60)

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** A file fills a local table with `INSERT ... SELECT` from a replicated one. A later site has no such rows, so its counter triggers update nothing.

**Cause.** `MigrationDefinedLocalObjects` runs the files on empty tables, and then fires only INSERT triggers.

**A fix failed.** The rows of that version no longer exist. The attempt ran the statement on the site's present rows, and left out the tables whose INSERT triggers write the local table.
An independent, model-run test then got silent wrong values where rows had been absent or right, so it was undone:

| File | A joining site had |
|---|---|
| Seeds a stock from `part.stock`, and a trigger adds each `movement` | Each movement twice, because the present stock includes it |
| Seeds `sum(quantity)` of the trigger's table | NULL totals, because that table was left out |
| Fills one local table from another | An empty first table, unreported |

Which of the two sources accounts for a row is the application's knowledge, and is in neither statement.

**Test.** `join_omits_local_rows_from_query.py`, an expected failure. `join_counts_movements_twice.py` guards the first case.
