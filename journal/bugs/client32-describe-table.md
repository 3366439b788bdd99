# Sequelize reported no column as unique

**Found by** an independent, model-run test of clients and ORMs.

**Symptom.** `describeTable` gave `unique: false` for a UNIQUE column of a replica.

**Cause.** Sequelize lets a column's newest index decide. That was the empty, non-unique index that refuses incremental blob writes.

**Fix.** That index omits the columns of plain UNIQUE constraints, whose own index already refuses those writes. The newest is then the enforcing index.
A file gets the new index when capture is next installed. A table whose rows are all exempt has no enforcing index, and still reports `false`.

**Cost.** One query for each UNIQUE constraint when capture is installed.

**Test.** `tests/system/capture/describe_table_omits_unique.py`, which sends Sequelize's pragmas.
