# A joining site lacked the local rows that a migration selects (local60)

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** A file filled a local table with `INSERT ... SELECT` from a replicated one. A later site had no such rows, so its counter triggers updated nothing.

**Cause.** `MigrationDefinedLocalObjects` ran the files on empty tables, and then fired only INSERT triggers.

**Fix.** `LocalQueryReplay` copies the site's present rows, by column id, into the copy of the schema for the duration of such a statement. A table whose
INSERT triggers write the local table stays empty, because they would count its rows twice.

**Limit.** The rows of that version no longer exist. If an input was dropped or converted, or the present rows fail the statement, the site still lacks the rows, and `status` names the table.
So it does if a later file updates the local table, which could convert a value twice.

**Rejected on paper.** Running the statement on the site's own schema: its names can have changed, and later steps on the local table would be missed.

**Cost.** A join with local tables runs the migrations on a second copy, and copies each input to a temporary file. Not measured.

**Tests.** `JoinedLocalQueryTest` (12 of its first 15 cases failed before the fix), `join_omits_local_rows_from_query.py`.
