# An unfinished `getPrimaryKeys` result freezes its connection

**Found by** an independent, model-run test of the driver. An earlier fix of 0.5.0 had caused it.

**Symptom.** On a table with a UNIQUE column, an open result made later queries return old values, and later writes fail with `SQLITE_BUSY_SNAPSHOT`.

**Cause.** The result read `pragma_table_info`, which holds a snapshot, through a statement that `OpenQueries` does not know.

**Fix.** It selects constants, as sqlite-jdbc does.

**Cost.** One more query.

**Test.** `tests/system/driver/primary_key_metadata_holds_snapshot.py`.
