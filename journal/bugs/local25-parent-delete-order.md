# A merged delete hid a new parent from a child's trigger

- **Found by:** an independent, model-run test of local objects.
- **Symptom:** a laptop indexed NULL for the name of a job's site.
- **Cause:** a merge fell back to creation order if the parent table had a delete.
- **Fix:** `OrderedRowWriter` writes that table's other rows first and its deletes last. It falls back only if a local constraint rejects that order.
- **Cost:** such a merge uses a savepoint and decodes its batches again; not measured.
- **Tests:** `LocalObjectMigrationTest`, `repro/regressions/parent_delete_restores_table_order.py`.
