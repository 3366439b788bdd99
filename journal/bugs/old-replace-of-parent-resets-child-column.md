# An old application's REPLACE of a parent resets its child's added column (open, local62)

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** The application replaces a job and its line in one transaction. ON DELETE CASCADE removes the line in between, so its added column is NULL everywhere, without a conflict entry.

**Cause.** `ResetColumns.startInsert` forgets a deleted row, and `checkForeignKeyActions` considers only added foreign keys.

**Status.** No fix has been tried.

**Test.** `old_replace_of_parent_resets_child_column.py`, an expected failure.
