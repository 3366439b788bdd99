# A prepared upsert broke after a change of the key

**Found by** an independent, model-run test of the driver.

**Symptom.** Its next execution failed, and later ones said "statement is not executing".

**Cause.** The driver compiled the new conflict target with the old `RETURNING` columns, and against SQLite's cached schema, which a target that does not match never refreshes.

**Fix.** It renews the key columns first, inside the statement's transaction. After such a mismatch it discards the stale schema and compiles once more.

**Cost.** An upsert with a wrong target compiles twice.

**Tests.** `UpsertMigrationTest`, `tests/system/driver/key_change_breaks_prepared_upsert.py`.
