# An old application's REPLACE of a parent reset its child's added column

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** The application replaces a job and its line in one transaction. ON DELETE CASCADE removes the line in between, so its added column is NULL everywhere, without a conflict entry.

**Cause.** `ResetColumns.startInsert` forgets a deleted row, and `checkForeignKeyActions` considers only added foreign keys.

**Fix.** On a pinned site, the DELETE of a row whose table has ON DELETE CASCADE records its added columns. If that DELETE ran inside another row's INSERT,
`ResetColumns` gives the values to the next INSERT of its key before the same seal.

**Rejected on paper.** Refusing the pragma would forbid adding a column to any table with a cascade.

**Cost.** Such a DELETE writes one more outbox record, and its trigger tests the pin on every site.

**Tests.** `OldApplicationTest`, `old_replace_of_parent_resets_child_column.py`.
