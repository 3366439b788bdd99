# `local_recovered_*` restricted deletes

**Found by** an independent, model-run test of operations.

**Symptom.** Deleting a parent row failed with a foreign key error.

**Cause.** The copy was the renamed table, with its constraints.

**Fix.** It is created with `CREATE TABLE AS`.

**Cost.** The rows are copied twice.

**Test.** `repro/operations/repair_copy_blocks_deletes.py`.
