# A restored laptop shows a schema version before its rows

- **Found by** an independent, model-run test of the fix of pub67.
- **Symptom.** Until the next sync, the migration's rows and the laptop's unsent edits of them are missing.
- **Cause.** `ReplicaSalvage` migrates the backup offline, so it cannot fetch the row clocks that the backup has collected.
- **Fix.** None, and no change was tried. Deferring the migration would hide all unsent edits until that sync.
- **Cost.** None.
- **Tests.** `repro/history/restore_shows_version_before_rows.py` fails.
