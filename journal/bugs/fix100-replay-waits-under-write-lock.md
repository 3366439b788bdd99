# An old script held the write lock while a depot hung

- **Found by** an independent, model-run test of [the fix of rec52](rec52-replay-replaces-collected-value.md).
- **Symptom.** The application's saves failed while `syncline sql` waited for an unresponsive depot.
- **Cause.** The first edit from before the horizon started the download of a snapshot, inside the script's transaction.
- **Fix.** At the script's first pragma, which precedes its `BEGIN`, `ExportReplay` reads the clocks in the comments of all statements, and downloads then.
  The first such edit still downloads if the shell gets the statements one by one, or if the horizon has passed it meanwhile.
- **Cost.** A site that has collected reads the script's statements twice; not measured.
- **Test.** `export/replay_locks_laptop_while_depot_hangs.py`.
