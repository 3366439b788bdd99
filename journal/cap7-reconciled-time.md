# A reconciled write got the time of the last edit (partly open)

**Found by** an independent, model-run test of clients.

**Symptom.** `UPDATE OR REPLACE` reset a column to its default, and beat another site's later write.

**Cause.** `Reconciler` appended the value to the outbox, along which timestamps increase.

**Fix.** It now writes the value into the records of that UPDATE. A write whose AFTER trigger did not run has no record to complete,
and is still appended. Inserting one would renumber the outbox, but backups and restamped ranges identify edits by sequence.

**Cost.** None measured.

**Tests.** `repro/clients/reconciled_write_redated.py`, `OutboxTest`. `repro/clients/reconciled_insert_redated.py` is expected to fail.
