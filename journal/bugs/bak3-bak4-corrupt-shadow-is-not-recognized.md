# A corrupt shadow replica was not recognized

- **Found by** an independent, model-run test of backups.
- **Symptom.** After one damaged page, headquarters retried a correction without end, so the late edit's author never migrated (bak3). `backup` copied the file, and replaced the last intact backup (bak4).
- **Cause.** The check ran `pragma_quick_check(1)`, whose argument SQLite reads as a table name, and took that error for an intact file. No test damaged a table's page. `backup` ran no check.
- **Fix.** Invariant: every file of a backup has passed one check. Shadow replicas now get that of `data.db`. A plain `quick_check` was rejected, because it also reports values that a merge may store.
- **First attempt.** It checked the file in place, where a second failed read counted as corruption and ended the corrections. `corrections/read_error_ends_corrections.py` showed that. The check now runs on a copy.
- **A race in the script.** In two runs under load, the laptop migrated and headquarters listed nothing. A wait for the list was a wrong guess. Headquarters replaces the file about a second after the publication, which can undo the damage, and the first failure's output was that of a corrected edit. The script now damages the file while headquarters is stopped.
- **Cost.** `backup` reads each shadow replica once more, and a run that fails on a corruption copies it.
- **Tests.** `corrections/corrupt_shadow_blocks_migration.py`, `corruption/backup_copies_corrupt_shadow.py`.
