# A migration from 0.2.0 kept failing on a row

- **Found by:** an independent, model-run test of the schema rules.
- **Symptom:** a laptop never reached the migration that dropped the failing index or STRICT generated column.
- **Cause:** published steps cannot change, and each evaluated its expression on every row.
- **Fix:** an index that fails on a row is created with that expression masked. A redefinition writes its rows without STRICT if a generated column can violate its type.
- **Cost:** the failed build is repeated. A generated column whose expression raises an error still fails the migration.
- **Tests:** `MaskedIndexTest`, `repro/schema/upgrade_keeps_failed_migration.py`.
