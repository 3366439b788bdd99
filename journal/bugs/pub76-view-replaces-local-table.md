# `migrate` refused a view that replaces a local table (pub76)

**Found by** an independent, model-run test of migrations.

**Symptom.** A file created an index, dropped a local table and created a view of its name. `migrate` refused it with "use DROP TABLE to delete table".

**Cause.** Sites create views before the file's later statements on local tables, so the name was still in use.

**Fix.** `StepPlanner` creates a view or index after the last statement that drops or renames a local table of its name.

**Cost.** None.

**Test.** `view_replaces_local_table_after_index.py`.
