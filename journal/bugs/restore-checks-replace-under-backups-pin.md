# A restore checked unsent REPLACEs under the backup's pin

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** With a backup from before the pin, an old application's unsent REPLACE set an added column to NULL on every site.
With a backup from before an upgrade of the application, its deliberate NULL was replaced by the old value.

**Cause.** The edits were carried over unchecked, and the next seal applied the backup's application version to them.

**Fix.** An edit is checked under the version of the file that recorded it. Both files restore their reset columns before their outboxes are combined, and the result counts as checked.

**Tests.** `restore_sends_old_replace_reset.py`, `restore_reverts_new_applications_replace.py`, `restore_keeps_replace_of_both_files.py`.
