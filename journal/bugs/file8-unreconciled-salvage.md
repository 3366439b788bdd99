# Unreconciled salvage

Found by an independent, model-run test of replication. The replacement of a corrupt file dropped writes that only reconciliation
records.

**Cause.** The outbox was encoded without it.

**Fix.** The readable copy is reconciled. A DELETE that this derives from an unreadable row is discarded and reported.

**Tests.** `repro/replication/salvage_omits_reconciled_write.py`, `SalvageFuzzTest`.
