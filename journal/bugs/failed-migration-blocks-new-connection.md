# A failed compatible migration made each new connection wait for the write lock

**Found by** an independent, model-run test of the driver, by reading. A script confirmed it.

**Symptom.** A thread with a write transaction opened a second connection with `schemaVersion`, and waited for itself until `busyTimeout`.

**Cause.** Each open retried the migration, although the application did not need it.

**Fix.** An open leaves a failed migration above the application's version to sync. It still makes the first attempt, so by reading, an open between a migration's arrival and that attempt can wait in the same way.

**Cost.** Without sync, such a migration is not retried.

**Test.** `tests/system/driver/failed_migration_blocks_new_connection.py`.
