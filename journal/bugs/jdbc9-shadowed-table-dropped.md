# jdbc9: a repeated DROP removed a replicated table

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The second `DROP TABLE IF EXISTS job` dropped the table that a TEMP table had shadowed.
- **Cause:** Names were resolved once, before any statement ran.
- **Fix:** DDL is checked again at each execution, inside its transaction.
- **Cost:** A few schema queries per DDL statement.
- **Tests:** `StatementTest.checksPreparedDropAtEachExecution`; `repro/clients/temp_name_drops_replicated_table.py`.
