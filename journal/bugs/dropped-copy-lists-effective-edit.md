# Dropping a backup table lists every effective late edit

- **Found by** an independent, model-run test of five weeks of an ordinary application.
- **Symptom.** Version 2 copies a table or computes a total, and version 3 drops the copy or computes the total again. Each late edit shows as in plain SQLite, but is listed as `missed_migration`.
- **Cause.** The review took each correction that a later migration discards as a loss of the late write behind it.
- **Fix.** It lists that write only if the file has not left it in its own row and column. A later migration that discards it there lists it itself.
  Headquarters still lists the discarded correction, under its own name.
- **Cost.** None.
- **Tests.** `corrections/dropped_copy_lists_effective_edit.py`, `corrections/recomputed_total_lists_effective_edit.py`.
