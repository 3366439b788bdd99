# A renamed partition column lost its role with its last table

**Found by** an independent, model-run test of the manual's statements.

**Symptom.** A new table with the column's new name was shared, so every laptop received all its rows.

**Cause.** `PartitionRules` took names only from live tables.

**Fix.** It takes every name that a partition column has had.

**Cost.** None.

**Tests.** `tests/system/partitions/renamed_partition_column_loses_role.py`, `PartitionSchemaTest`.
