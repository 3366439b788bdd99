# file60: backup omits deferred edits

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** `backup` silently omits the unsent edits that an earlier `restore` has deferred.
- **Cause:** `Backup` ignored `replaced-N/unsent-edits`.
- **Fix:** `backup` adds the deferred edits that are due to its copy of `data.db`. It still omits those that are not due, and names their directory in a warning.
- **Cost:** The copy seals them without a depot's clock check, and needs space for the replaced file.
- **Test:** `repro/operations/backup_omits_deferred_edits.py`.
