# An internal result set triggered `closeOnCompletion()`

- **Found by** an independent, model-run test of the clients.
- **Symptom.** A prepared INSERT into a table with a text key closed at its first row. It worked in 0.2.0.
- **Cause.** The driver reads the keys through RETURNING, and sqlite-jdbc closes the statement with any open result set.
  `Statement.executeUpdate` of SQL that returns rows had the same mistake.
- **Fix.** Both use `SynclineResultSet.closeInternalRows`, which only resets the statement.
- **Tests.** `StatementTest.closesOnCompletionOnlyWithApplicationResultSet`, `repro/clients/close_on_completion_fails_batch.py`.
