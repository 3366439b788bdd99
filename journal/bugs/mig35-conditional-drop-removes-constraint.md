# `DROP INDEX IF EXISTS unique_TABLE_COLUMN` removed a UNIQUE constraint

- **Found by** an independent, model-run test of the clients.
- **Symptom.** In SQLite the statement does nothing.
- **Cause.** As in [mig32](mig32-generated-index-name-collides.md).
- **Fix.** `migrate` refuses it. Without IF EXISTS, the statement can only mean the generated index.
- **Cost.** An intended drop must omit IF EXISTS. A plain `CREATE INDEX IF NOT EXISTS` of that name still creates nothing, which changes no row.
- **Tests.** `repro/clients/conditional_drop_removes_constraint.py`.
