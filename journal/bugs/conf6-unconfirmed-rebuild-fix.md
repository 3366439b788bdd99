# A fix for unlisted conflicts after a rebuild was unconfirmed

- **Found by** the project's process checker.
- **Symptom.** Six conflicts on transformed columns were unlisted.
- **Cause.** Probably the one that 2cc06e8a fixed.
- **Fix.** No change. It did not repeat in a script, or in a checker run with four rebuilds and 237 required conflicts. The
  original run was not repeated.
- **Cost.** None.
- **Tests.** `repro/limits/rebuild_lists_transformed_conflicts.py`.
