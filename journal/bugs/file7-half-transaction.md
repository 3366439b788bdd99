# Half transaction

Found by an independent, model-run test of replication. After the replacement of a corrupt file, every site showed half of a
transfer.

**Cause.** The last batch ended at the read error.

**Fix.** The unreadable writes are [recorded again](file6-damaged-outbox-page.md). If that is impossible, the outbox ends at a
commit point before the damage and before any write that needs reconciliation, and the warning counts the rest.

**Tests.** `repro/replication/salvage_half_transaction.py`, `SalvageFuzzTest`.
