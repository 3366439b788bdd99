# A saved row lost its rowid in a snapshot load

Found by an independent, model-run test of local objects. An UPDATE by `last_insert_rowid()` changed another row.

**Cause.** `RowidRestorer` recognized a hidden rowid only through a PRIMARY KEY index.

**Fix.** A table without PRIMARY KEY has one too.

**Cost.** None known.

**Test.** `SnapshotLocalObjectsTest`, `repro/storage/snapshot_unique_key_rowid.py`.
