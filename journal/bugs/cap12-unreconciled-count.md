# `pending_edit_count` was 0 while a committed edit was unsent

**Found by** an independent, model-run test of the clients.

**Symptom.** After a TEMP trigger's `RAISE(IGNORE)`, the status showed nothing to send.

**Cause.** It counted end records, and only the reconciler adds this one.

**Fix.** `status` and the driver's status count what the reconciler would append, for up to 5,000 unreconciled records. Above
that, and in `syncline_status`, an unfinished write makes the count at least 1.  Still open: there, a REPLACE whose AFTER triggers
were skipped has the records of an ignored INSERT, and is not counted.

**Failed attempts.** Counting every unfinished INSERT showed a pending edit after a plain `INSERT OR IGNORE`, which is far more common.
A view that compares the recorded prior row with the table told the two apart, but failed with "no such table" after a client dropped the table,
which is when `syncline_status` must report drift.

**Cost.** The view also shows 1 after a write that a CHECK made SQLite ignore, until the next sync.

**Tests.** `CaptureTest`; `repro/clients/unreconciled_write_unreported.py`. The open part:
`repro/clients/unreconciled_replace_unreported.py`.
