# A failed one-statement script kept part of its changes

**Found by** an independent, model-run test of the clients.

**Symptom.** `syncline sql` exited with 1 after `RAISE(FAIL)`, and the earlier rows replicated.

**Cause.** A single statement ran without a transaction.

**Fix.** Every script that writes runs in one.

**Cost.** None measured.

**Tests.** `SqlExecutorTest`; `repro/clients/sql_single_statement_partial.py`.
