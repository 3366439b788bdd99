# A generated index name made `CREATE UNIQUE INDEX IF NOT EXISTS` do nothing

- **Found by** an independent, model-run test of the clients.
- **Symptom.** A new constraint named `unique_TABLE_COLUMN` was not enforced.
- **Cause.** The index that stands for a UNIQUE constraint has that name, which is free in SQLite.
- **Fix.** The statement is refused unless it repeats the generated definition. `DROP INDEX` stays open as [mig35](mig35-conditional-drop-removes-constraint.md).
- **Tests.** `repro/clients/generated_index_name_collides.py`.
