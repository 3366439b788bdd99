# A transform ignored `NOT NULL ON CONFLICT`

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** An UPDATE that SQLite skips under `IGNORE` emptied a late row's value and changed its other columns. Under `REPLACE`, a copied NULL
  did not become the default.
- **Cause.** The traced expression lacked the column's conflict clause.
- **Fix.** `IGNORE` extends the UPDATE's condition, and `REPLACE` adds `coalesce` to a copy. Published migrations keep their result.
- **Cost.** Under `IGNORE`, the inputs count only in some rows, so more late writes of a dropped input are listed.
- **Tests.** `TransformConflictClauseTest`, `repro/schema/transform_ignores_conflict_clause.py`.
