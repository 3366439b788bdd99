# Deferred foreign keys let a refused duplicate overwrite another row

**Found by** an independent, model-run test of the fixes for clients.

**Symptom.** Under `defer_foreign_keys`, a TEMP trigger's `RAISE(FAIL)` left a reserved value in the existing row. It committed
once the pragma was turned off.

**Cause.** That pragma postpones the violation of the `RollbackLatch`, and turning it off discards the violation.

**Fix.** The driver and `syncline sql` add a condition to TEMP triggers, so that none fires after a duplicate has set the latch.
For every client, only the statement's own row now stores a reserved value.  Still open: in a plain client, the same steps commit
the refused row with that value. A violated DEFERRABLE key was tried, but turning the pragma off discards that too. A trigger
cannot read the pragma under `trusted_schema = OFF`.

**Cost.** The text of such a trigger in `sqlite_temp_schema` has the added condition.

**Tests.** `TransactionTest`, `ConstraintsTest`; `repro/clients/deferred_keys_disable_latch.py`. The open part:
`repro/clients/deferred_keys_commit_refused_row.py`.
