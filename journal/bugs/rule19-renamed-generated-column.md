# Renaming a generated column was refused

**Found by** an independent, model-run test of the schema fixes.

**Symptom.** `RENAME COLUMN` failed for an accepted generated column of a STRICT table.

**Cause.** The earlier column was found by name, so the renamed one was checked as new.

**Fix.** Removed and added generated columns are paired in order before their definitions are compared.

**Cost.** None measured.

**Tests.** `repro/schema/generated_column_rename_refused.py`.
