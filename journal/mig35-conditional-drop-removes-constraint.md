# `DROP INDEX IF EXISTS unique_TABLE_COLUMN` removes a UNIQUE constraint

- **Found by** an independent, model-run test of the clients.
- **Symptom.** In SQLite the statement does nothing. A plain `CREATE INDEX IF NOT EXISTS` of that name also creates nothing.
- **Cause.** As in [mig32](mig32-generated-index-name-collides.md).
- **Not fixed.** Migrations drop the generated index on purpose, as in `DataStatementTest`, and the planner cannot tell the two uses apart.
  No change was tried.
- **Tests.** `repro/clients/conditional_drop_removes_constraint.py`, expected to fail.
