# An extension's virtual table blocked snapshots

Found by an independent, model-run test of local objects. `join` failed with "no such module".

**Cause.** DROP TABLE needs the module.

**Fix.** If it fails, the snapshot writer deletes the row of `sqlite_schema`.

**Cost.** None known.

**Test.** `repro/review/extension_table_blocks_snapshots.py`.
