# A failed assignment under `ON CONFLICT IGNORE` emptied other columns

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** Malformed JSON in a late row set every column of the UPDATE to its default.
- **Cause.** The fix of [pub65](pub65-not-null-conflict-clause.md) evaluated the assignment in the condition of each column.
- **Fix.** The null test is an intermediate result, and its failure counts as true.
- **Cost.** One more expression in the catalog for each such assignment.
- **Tests.** `TransformConflictClauseTest`, `repro/schema/failed_ignore_condition_clears_other_columns.py`.
