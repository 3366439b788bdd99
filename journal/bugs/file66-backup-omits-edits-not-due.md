# file66: backup omitted deferred edits that were not due

- **Found by:** a review of the [first fix](file60-backup-omits-deferred-edits.md).
- **Symptom:** While the site had drift or lacked their schema version, `backup` warned and omitted them.
- **Cause:** It could only merge them into its copy of `data.db`.
- **Fix:** A backup has the marker and databases of each such `replaced-N`, due or not, and `restore` creates the directory again. That replaces the merge, which sealed without a clock check.
- **Cost:** Until they are sent, a backup holds a second `data.db`. A restore over the same site can send them twice, with their original times.
- **Tests:** `DeferredEditsTest`; `repro/operations/backup_omits_edits_deferred_by_drift.py`.
