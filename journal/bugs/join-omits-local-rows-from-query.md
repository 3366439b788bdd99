# A joining site lacks the local rows that a migration selects (open, local60)

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** A file fills a local table with `INSERT ... SELECT` from a replicated one. A later site has no such rows, so its counter triggers update nothing.

**Cause.** `MigrationDefinedLocalObjects` runs the files on empty tables, and then fires only INSERT triggers.

**Status.** No fix has been tried. The rows of that version no longer exist, and running the statement on the present rows would count twice what the INSERT triggers also add.

**Test.** `join_omits_local_rows_from_query.py`, an expected failure.
