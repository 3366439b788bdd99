# A migration listed the lost values of `updated_at` (list10)

- **Found by** an independent, model-run pilot of an application.
- **Symptom.** Hidden conflicts of a modification time appeared after a backfill of its table.
- **Cause.** Each migration deleted all marks of time columns, and marked the live ids. A transform gives the column a new id, and the entries keep the old one. Dropping the column or table did the same.
- **Fix.** Only the marks of live columns are renewed. `(SELECT datetime('now'))` and `strftime('%s')` now count as the current time too.
- **Cost.** None.
- **Tests.** `conflicts/modification_time_conflict_after_migration.py`, `ConflictTest`.
