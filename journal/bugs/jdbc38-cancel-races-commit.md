# A cancelled INSERT threw but committed

**Found by** an independent, model-run test of the fixes for clients and clocks.

**Symptom.** With another result open, cancelled INSERTs replicated.

**Cause.** The open query kept SQLite's interrupt in force, so ROLLBACK failed, and the next write committed the open transaction.

**Fix.** The driver ends the interrupted queries and repeats the rollback. One that still fails runs before the next statement.

**Cost.** None measured.

**Tests.** `repro/clients/cancel_races_commit.py`, `repro/regressions/cancel_closes_prepared_statement.py`.
