# `sql` ignored a leading `PRAGMA defer_foreign_keys`

- **Found by** an independent, model-run test of the clients and the operator's manual.
- **Symptom.** A script that inserted a child before its parent failed.
- **Cause.** The pragma ran before the script's transaction, and its own commit reset it.
- **Fix.** It runs again inside the transaction.
- **Cost.** None.
- **Tests.** `SqlExecutorTest`.
