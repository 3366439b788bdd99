# UNIQUE had two unlisted differences from SQLite

**Found by** an independent, model-run test of the clients.

**Symptom.** A TEMP AFTER trigger's `RAISE(IGNORE)` let a duplicate commit. `UNIQUE ON CONFLICT IGNORE` raised an error if `NOT
NULL ON CONFLICT REPLACE` applied too.

**Cause.** ABORT was left to an AFTER trigger, which TEMP triggers precede. The BEFORE trigger assumed that NULL stops the row.

**Fix.** The BEFORE trigger sets the `RollbackLatch` for a certain duplicate, or raises the error itself where foreign keys are
off. A declared IGNORE or FAIL disregards a NULL that its default replaces.

**Cost.** If the AFTER triggers are skipped under `foreign_keys = ON`, the error is that of the latch, a foreign key.

**Tests.** `ConstraintsTest`; `repro/clients/unique_exceptions_unlisted.py`.
