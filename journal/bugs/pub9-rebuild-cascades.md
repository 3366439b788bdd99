# A rebuild deleted the rows that referenced its table

- **Found by** an independent, model-run test of migrations.
- **Symptom.** Drizzle Kit turns foreign keys on after a file's first rebuild. The second rebuild's DROP TABLE deleted every
  child row on all sites, and nothing was archived.
- **Cause.** The file's pragma applied to every statement.
- **Fix.** `RebuildDrops` finds each DROP TABLE of a table that the file has copied and whose name it defines again.
  `ScriptSession` runs those without foreign keys.
- **Cost.** Such a file no longer gives the result of the sqlite3 shell, which cascades.
- **Tests.** `IndirectWriteTest`, `repro/usage/drizzle_rebuild_deletes_children.py`.
