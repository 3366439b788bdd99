# `repair` failed if a view had a renamed table's name

**Found by** an independent, model-run test of large sites.

**Symptom.** After `ALTER TABLE job RENAME TO work_order; CREATE VIEW job ...`, `repair` failed with an SQL error, and merges stayed stopped.

**Cause.** `SchemaRepair` renamed the table back while the view had its name.

**Fix.** `dropEmptySubstitute` first drops the view and prints its SQL.

**Cost.** None.

**Tests.** `repro/operations/repair_fails_on_view_with_table_name.py`, `RepairInferenceTest`.
