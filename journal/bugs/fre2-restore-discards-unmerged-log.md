# A restore over an intact data.db discarded a depot's log

- **Found by** an independent, model-run test of [the fix of bak2](bak2-restore-discards-intact-log.md).
- **Symptom.** An acknowledged edit whose author was gone was lost by a second `restore` before `serve`, and by a `restore` over drift. It remained only in `replaced-N/log.db`.
  Paced merges would have made that common, since they leave minutes of edits unmerged.
- **Cause.** The restore took an intact `data.db` as proof that it had merged the whole log. `export --missing-from` assumed the same.

| Option | Result |
|---|---|
| Keep the log only if it has unmerged entries | Rejected. The outcome would depend on whether the depot had merged before it stopped, and a merged edit of a stolen laptop would still need an `export` that nothing asks for |
| Always copy `log.db` | The first attempt, undone. A script needed the restore to lose the log. It also keeps nothing after a migration, because the log can then belong to an abandoned branch |
| Import the signed ranges, stream by stream | Chosen. The restored depot gets what a neighbor with the same log would send it |

- **Fix.** `LogImport` appends each stream up to its first batch of a schema hash that the restored site lacks. The rest stays in `replaced-N` with the marker `pending-log`,
  and `ReplacedLogImporter` continues whenever a schema version arrives. Damage costs only the rest of its stream, where it used to cost the whole log.
  `export --missing-from` merges the directory's log first. The restore no longer checks the integrity of the replaced `data.db`.
- **The other replacements.** `recover`, the replacement of a corrupt or missing `data.db` and a rebuild never replace `log.db`, and a backup copies it after `data.db`.
- **Tests.** `restore/repeated_restore_discards_kept_log.py` and `restore/restore_over_drift_discards_log.py` now require the edit, where a warning used to suffice.
  `restore/restore_before_migration_keeps_log.py` covers the marker and the export, and `StreamLogTest` generates damage and rejections.
  The nine scenarios that need a restore to lose edits now delete `log.db` first (`support/restores.py`).
- **Remains.** A backup omits a pending log. A device's restore still takes the backup's log, whose entries it has acknowledged to nobody.
