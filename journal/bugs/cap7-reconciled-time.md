# A reconciled write got the time of the last edit (partly open)

**Found by** an independent, model-run test of clients.

**Symptom.** `UPDATE OR REPLACE` reset a column to its default, and beat another site's later write.

**Cause.** `Reconciler` appended the value to the outbox, along which timestamps increase.

**Fix.** It now writes the value into the records of that UPDATE. A write whose AFTER trigger did not run has no record to complete,
and inserting one would renumber the outbox. So it is still appended, with a marker, and `RepairStamper` dates it by its row's last record. For an UPDATE, later UPDATEs of other columns do not count.

**Open.** If the site writes that row again before its next sync, the repair of an INSERT, or any in a table with transformed columns, gets the time of that write.
Ignoring each later edit with another wall time passed a test with three sites. It was discarded on review: a write nested in the statement
could then beat the repair of its cell, and the sites would diverge. An UPDATE of a key from -0.0 to 0.0 leaves no unfinished record, so its repair still gets the time of the last edit.

**Cost.** One more outbox row per repair. A reader remembers up to 50,000 rows; older ones get the time of the last edit.

**Tests.** `repro/clients/reconciled_write_redated.py`, `repro/clients/reconciled_insert_redated.py`, `OutboxTest`, and `RepairTimeTest`, which has the expected failures. The generated histories check the upper bound of each repair that follows an unfinished record.
