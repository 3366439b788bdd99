# A snapshot load fired DELETE triggers for saved rows

Found by an independent, model-run test of local objects. Drafts of jobs that were saved with REPLACE during a catch-up
disappeared.

**Cause.** The staged replica repeated each save, moved its rowid by DELETE and INSERT, and kept the effects of the
triggers.

**Fix.** Rowids move by UPDATE, and only in tables without local triggers. A repeated save that changes a table with one
aborts the staged load.

**Cost.** As for local1.

**Test.** `SnapshotLocalObjectsTest`, `repro/storage/snapshot_fires_delete_trigger.py`.

A rebuild from a snapshot made the same mistake: `TableReplacer` deleted and inserted each changed row. It now updates
the row (`LocalTriggerMergeTest`).
