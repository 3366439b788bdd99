# A script of queries saw half of a transaction

**Found by** an independent, model-run test of the clients.

**Symptom.** Two balances summed to 200 instead of 100.

**Cause.** Scripts without a write ran without a transaction.

**Fix.** They run in a deferred one.

**Cost.** None measured.

**Tests.** `repro/clients/sql_queries_without_snapshot.py`.
