# Reinserted key not archived

Found by an independent, model-run test of the operator's tools. A deleted row was not archived if the file inserted its key
again.

**Cause.** The difference of the table is then an UPDATE.

**Fix.** Each stored row in which a residual edit overwrites a column is archived. So a residual UPDATE now also copies its rows
under headquarters' write lock, unless it only fills new columns.

**Tests.** `repro/operations/refilled_table_not_archived.py`, `MigrationWorkflowTest`.
