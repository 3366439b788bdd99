# A row with the key 0 made a migration reuse deleted keys

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** A late edit of the deleted row changed the new one.
- **Cause.** The fix of pub51 took a largest key of 0 for an empty table.
- **Fix.** It tests for rows.
- **Cost.** None.
- **Tests.** `repro/schema/placeholder_row_reuses_deleted_key.py`.
