# A merged CHECK violation refused a new column (client29)

**Found by** an independent, model-run test of the clients.

**Symptom.** `migrate` refused `ADD COLUMN … CHECK` without naming a row.

**Cause.** SQLite verifies all of the table's CHECKs for such a column.

**Fix.** If the table already has violations, the statement runs unchecked and may add none. Repeating it after the failure did not work: the failed ALTER had already added the column.

**Tests.** `merged_violation_refuses_added_column.py`.
