# A local BEFORE INSERT trigger prevented joins

Found by an independent, model-run test of local objects. `join` failed with SQLITE_CORRUPT_VTAB, or left the index
empty.

**Cause.** Each trigger ran over the whole table, with every row already stored.

**Fix.** `StoredRowReplay` removes the rows and inserts them again with their rowids, parent tables first.

**Cost.** A join rewrites each table that has a local INSERT trigger, through a temporary table; not measured.

**Test.** `JoinedLocalObjectsTest`, `repro/usage/join_fails_on_before_insert_trigger.py`.
