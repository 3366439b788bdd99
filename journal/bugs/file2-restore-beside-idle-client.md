# Restore beside idle client

Found by an independent, model-run test of the operator's tools. A client that had opened `data.db` without reading it lost its
first commit after a `restore`.

**Cause.** Such a client holds no lock. After the rename it read the old file and wrote the new file's WAL.

**Fix.** No portable call finds open descriptors, so the file now keeps its inode: `SiteReplacement` takes SQLite's exclusive
lock, copies the old bytes aside, and overwrites the file through the backup API in one transaction. That costs a copy of the old
file, and the new one is written twice.

**Tests.** `repro/operations/restore_beside_open_connection.py`, `DatabaseReplacementTest`.
