# The archive of a local table blocked a migration

**Found by** an independent, model-run test of the client fixes. It was a regression, and never released.

**Symptom.** A laptop stayed on its version with "no query solution".

**Cause.** Sites had just begun to archive local tables, and SQLite cannot scan a WITHOUT ROWID table without its key's collation.

**Fix.** Such a table is read through a second, read-only connection with the stub collations that salvage uses.

**Cost.** None for other tables.

**Tests.** `local_archive_blocks_migration.py`.
