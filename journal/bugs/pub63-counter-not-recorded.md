# The next migration ignored a write of `sqlite_sequence`

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** After a file reset or raised a counter, the next one assigned other keys than SQLite.
- **Cause.** The write changed only the copy on which the file ran.
- **Fix.** The migration records each declared counter that it changes, and `DeclaredCounters` restores it. A lowered counter holds only
  while the [keys are released](pub62-late-delete-shifts-keys.md); see [pub66](pub66-refill-after-conditional-delete.md).
- **Cost.** That of pub62.
- **Tests.** `MigrationKeyTest`, `repro/regressions/next_migration_ignores_counter_reset.py`.
