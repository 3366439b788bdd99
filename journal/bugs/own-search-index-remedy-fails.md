# The printed remedy for a site's own full-text index failed

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** Headquarters published an index that a site already had. `sync` printed a RENAME that `syncline sql` refuses, because FTS5's command column has the table's name.

**Cause.** One remedy served all tables.

**Fix.** An external-content index stores no rows, so the remedy drops it and the triggers that write only it.

**Test.** `own_search_index_remedy_fails.py`.
