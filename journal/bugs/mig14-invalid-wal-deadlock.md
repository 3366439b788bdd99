# An online migration waited for its own read transaction

**Found by.** An independent, model-run test of migrations.

**Symptom.** `sync` hung after a SQLite 3.40 client rolled back to a savepoint during a large migration.

**Cause.** The client left an invalid WAL checksum. `WalGuard` retried a truncating checkpoint, which the checkpoint
barrier or the pinned snapshot of the same process prevented.

**Fix.** `WalManager` clears its barrier before that checkpoint. A transaction that begins under a pinned snapshot
aborts the attempt instead.

**Cost.** None.

**Tests.** `OnlineMigrationTest`, `repro/storage/savepoint_rollback_hang.py`.
