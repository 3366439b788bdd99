# A migration's DELETE on a local table skipped its cascade

- **Found by:** an independent, model-run test of local objects.
- **Symptom:** child rows stayed, and a new parent with the same id inherited them.
- **Cause:** a migration runs without foreign keys, which SQLite cannot enable inside a transaction.
- **Fix:** the planner marks each step for which the file enforces foreign keys. `ForeignKeyActions` runs its actions through temporary triggers, also for a site's own child tables.
- **Cost:** constraints are not checked. If an affected table has a trigger, recursion stays off, so REPLACE and a cycle of several tables still miss actions.
- **Tests:** `LocalObjectMigrationTest`, `repro/usage/local_statement_skips_cascade.py`.
