# An UPDATE was lost if REPLACE restored its key

**Found by** an independent, model-run test of the clients.

**Symptom.** `UPDATE OR REPLACE stock SET bin = NULL, quantity = 9` reached no other site.

**Cause.** The BEFORE triggers saw a key change, and the AFTER triggers none. The outbox reader discarded the cells.

**Fix.** The reader treats the cells after a NULL key as the start of an update of the old key. This also recovers unsealed
records of earlier releases.

**Cost.** None measured.

**Tests.** `CaptureTest`; `repro/clients/key_default_loses_update.py`.
