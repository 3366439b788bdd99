# Assigned keys can have gaps, and a key expression is evaluated twice

**Found by** the project's own design review.

**Symptom.** An INSERT above the run length gets keys that are not consecutive. `VALUES (f(), …)` calls `f` twice.

**Cause.** SQLite's `insert.c` codes the rowid expression once for BEFORE triggers and once for the row, and key assignment needs
such a trigger. A trigger cannot know a statement's row count, and the key after a run belongs to another site, so any finite run
length leaves a statement with a gap.

**Fix.** None. `syncline_key_gaps` reports each gap.

**Cost.** None.

**Tests.** `repro/limits/key_expression_evaluated_twice.py` and `repro/limits/large_insert_has_key_gaps.py` fail.
