# REPLACE of the hidden rowid -1 was not captured

**Found by** an independent, model-run test of the clients.

**Symptom.** The author had one row, and other sites two.

**Cause.** A BEFORE INSERT trigger reads an omitted rowid as -1, so it ignored that value.

**Fix.** The trigger records a possible delete whenever row -1 exists, and the reconciler checks it.

**Cost.** While that row exists, a sync after an insert decodes the outbox twice more.

**Tests.** `CaptureTest`; `repro/clients/replace_rowid_minus_one.py`.
