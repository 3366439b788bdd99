# A local table filled between two data statements missed rows

- **Found by:** a model-run review of the fix of mig23.
- **Symptom:** the table lacked the first statement's rows unless a trigger maintained it.
- **Cause:** sites merge all residual edits at one point, which was always the last residual statement.
- **Fix:** `ResidualMergeOrder` counts how often each write reaches each local table in plain SQLite. It chooses a merge point and triggers that give the same counts, and otherwise refuses the file.
- **Cost:** some files must be split. The count assumes that a fill and a trigger of one table compute the same rows.
- **Tests:** `LocalObjectMigrationTest`, `repro/regressions/local_copy_between_row_statements.py`.
