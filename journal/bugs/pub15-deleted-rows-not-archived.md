# Rows that a migration removed were not archived

- **Found by** an independent, model-run test of migrations.
- **Symptom.** After a partial copy and DROP TABLE, the other rows existed nowhere.
- **Cause.** The copy counts as the table's successor, so its omitted rows are deletes, and only dropped columns and tables were
  archived.
- **Fix.** `DropArchive` also saves every row that the migration's edits delete. If the table loses a column too, it saves the
  whole table.
- **Cost.** Headquarters reads the migration's edits up to twice more under the write lock, and the archive grows.
- **Tests.** `IndirectWriteTest`, `repro/schema/dropped_table_not_archived.py`.
