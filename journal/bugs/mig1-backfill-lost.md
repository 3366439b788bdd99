# A backfill by exact copy was lost on large tables

**Found by.** An independent, model-run test of migrations.

**Symptom.** `ADD COLUMN b; UPDATE t SET b = a` left `b` NULL in a table above about 5 MB.

**Cause.** `TableConversion` kept the old B-tree whenever the old columns were unchanged and no column was computed. An
appended exact copy is neither.

**Fix.** The records are kept only if no appended column needs a field.

**Cost.** Such a table is now rewritten, outside the write lock.

**Tests.** `OnlineMigrationTest`, `repro/storage/migration_backfill_lost.py`. `OnlineMigrationFuzzTest` now generates
copies, swaps and constants.
