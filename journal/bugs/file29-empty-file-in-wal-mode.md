# Empty file in WAL mode

Found by an independent, model-run test of replication. A lost `data.db` was not fetched after a client had set WAL mode on its
path.

**Cause.** Only a file of 0 bytes counted as lost.

**Fix.** Any file without a schema object does.

**Tests.** `repro/replication/missing_file_opened_in_wal_mode.py`, `DatabaseReplacementTest`.
