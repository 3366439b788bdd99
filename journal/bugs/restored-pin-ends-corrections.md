# A pin in headquarters' backup ended corrections

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** After the restore and `unpin`, a late `state = 'done'` showed as `new`.

**Cause.** The same as for [a full disk](full-disk-in-migrate-ends-corrections.md).

**Fix.** The same hold.

**Cost.** A pinned headquarters shows no late edits of those tables until it is unpinned.

**Tests.** `tests/system/corrections/restored_pin_ends_corrections.py`, `CorrectionInputHistoryTest`.
