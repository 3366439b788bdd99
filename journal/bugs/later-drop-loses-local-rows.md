# A migration dropped a laptop's local rows without an archive

**Found by** a model-run review of the admitted limits.

**Symptom.** One file copied `local_note` into a replicated table, and the next dropped it. The laptop's rows were in no table and no archive.

**Cause.** Only headquarters archived, and it has only its own rows of a local table.

**Fix.** Every site archives the local tables from which a migration's statements can remove data. Refusing the second file was rejected: no planner knows whether each application has copied its rows.

**Cost.** A laptop copies such a table under the write lock, also if the file only refills it, and keeps the copy.

**Tests.** `LocalTableArchiveTest`; `later_drop_loses_local_rows.py`.
