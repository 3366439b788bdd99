# A foreign key to a dropped table blocks INSERTs into another parent

- **Found by** an independent, model-run test of the clients.
- **Symptom.** With `foreign_keys = ON`, an INSERT fails with "no such table" if its table has a UNIQUE column and cascades to a table that references a
  dropped one.
- **Cause.** SQLite compiles the DELETE of the `unique_replace` trigger, and its cascades, for every INSERT.
- **Attempt.** Without that trigger the INSERT works, but a REPLACE with `foreign_keys = OFF` silently stores a duplicate, which is worse.
  Refusing the file would block histories that work with foreign keys off, such as [that of memos](../migration-lineage.md). Not fixed.
- **Workaround.** Publish a migration that drops the referencing column or its foreign key.
- **Tests.** `repro/clients/dropped_parent_blocks_other_table.py`, expected to fail.
