# Stale connection deletes WAL

Found by an independent, model-run test of the operator's tools. A connection that was opened while `data.db` was missing deleted
the fetched file's WAL.

**Cause.** It kept the empty file that it had created, and SQLite deletes the WAL of an empty database.

**Fix.** An existing empty file is filled in place. A missing one is created by a hard link, which fails if a client was faster.

**Tests.** `repro/operations/missing_file_stale_connection.py`, `DatabaseReplacementTest`.
