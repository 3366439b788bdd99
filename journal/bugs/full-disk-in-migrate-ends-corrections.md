# A full disk during `migrate` ended corrections

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** After space was freed, a late `state = 'done'` showed as `new`.

**Cause.** Headquarters merged an edit of the new version before it could copy the shadow, and then closed the shadow, whichever table that edit wrote.

**Fix.** The dry run leaves the shadow before the publication. Without that file, `PendingShadows` holds the edits that would spoil a copy, and only a new-schema write in a table that the file uses closes it.

**Cost.** Such edits wait at headquarters until it has migrated.

**Tests.** `tests/system/corrections/full_disk_in_migrate_ends_corrections.py`, `CorrectionInputHistoryTest`.
