# A join hid stored rows from local triggers

Found by an independent, model-run test of the fixes to local objects; no release had it. A trigger missed a parent with
a greater rowid, and stored NULL or failed the join.

**Cause.** local9's fix emptied every triggered table before it inserted the rows again.

**Fix.** `StoredRowReplay` deletes and inserts one row at a time. It hides only a child table that the parent's
triggers name, and whose own triggers write the same local table.

**Cost.** One more delete per row; not measured. As in 0.2.0, a trigger also sees the later rows of its own table
(local24).

**Test.** `JoinedLocalObjectsTest`, `repro/regressions/join_trigger_misses_stored_rows.py`.
