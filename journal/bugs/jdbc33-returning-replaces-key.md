# jdbc33: a RETURNING clause replaced the requested key

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `getGeneratedKeys()` returned the clause's columns.
- **Cause:** The driver added its key columns only to an insert without that clause.
- **Fix:** It appends them to the clause and returns only those.
- **Cost:** Read the clause's own columns with `executeQuery`, or request them by name.
- **Tests:** `StatementTest.returnsKeyOfInsertWithReturningClause`; `repro/clients/returning_replaces_generated_key.py`.
