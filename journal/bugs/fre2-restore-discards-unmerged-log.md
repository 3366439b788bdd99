# A restore over an intact data.db discards a depot's unmerged log (open)

- **Found by** an independent, model-run test of [the fix of bak2](bak2-restore-discards-intact-log.md).
- **Symptom.** An acknowledged edit whose author was gone was lost by a second `restore` before `serve`, and by a `restore` over drift. It remains only in `replaced-N/log.db`.
- **Cause.** `Backup.isOnlyLogReadable` takes an intact `data.db` as proof that it has merged the whole log.
- **Attempt, undone.** With the log always kept, both scripts pass, but `conflicts/relayed_write_loses_unlisted.py` fails its setup, which needs a restore to discard the log.
  Keeping the log only if it has unmerged entries would make that depend on whether the depot had merged before it stopped. Other scripts have the same setup.
- **What a fix needs.** That condition, and each such script must wait for the merge before it stops the depot. There was no time to review them all.
- **Tests.** `restore/repeated_restore_discards_kept_log.py` and `restore/restore_over_drift_discards_log.py`, as expected failures.
