# A catch-up renumbered the rows of an unchanged table

Found by an independent, model-run test of local objects. A rowid in a local table named another row afterwards.

**Cause.** The staged load copied every table without local triggers.

**Fix.** A catch-up copies a table with hidden rowids only if the snapshot has newer edits for over a fifth of its rows.

**Cost.** A scan of row clocks, and a staged copy of each table that is joined; not measured.

**Test.** `repro/sizes/snapshot_changes_unedited_rowids.py`.
