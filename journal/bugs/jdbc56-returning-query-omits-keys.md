# `executeQuery()` of an INSERT with RETURNING gave no generated keys

- **Found by** an independent, model-run test of the clients.
- **Symptom.** `getGeneratedKeys()` was empty despite `RETURN_GENERATED_KEYS`.
- **Cause.** `KeyReturningStatement.executeQuery` hid the key columns and never read them.
- **Fix.** It reads them from the `RowBuffer` that already holds the write's rows.
- **Cost.** The keys are in memory, as after `executeUpdate()`.
- **Tests.** `StatementTest.returnsKeysOfReturningQuery`, `repro/clients/returning_query_omits_keys.py`.
