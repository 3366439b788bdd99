# A deferred delete removed a new local row

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** receivers lost the mirror of a parent row that replaced one of the same name.
- **Cause:** the fix of local25 ran the parent's DELETE trigger after its INSERT trigger.
- **Fix:** if those triggers write the same table, `OrderedRowWriter` writes all deletes first, with the children's updates whose triggers read old values, and then the other rows, parents first.
- **Cost:** the trigger of such an update sees the old parent and not the new one, as in 0.2.0.
- **Tests:** `repro/regressions/deferred_delete_removes_local_row.py`.
