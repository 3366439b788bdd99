# REPLACE emptied a table named `old`

**Found by** an independent, model-run test of the clients.

**Symptom.** Only the new row remained, on every site.

**Cause.** In `"old"."id" = OLD."id"`, both sides name the table.

**Fix.** The helper table's key columns have internal names, which the application's table cannot resolve.

**Cost.** None measured.

**Tests.** `ExternalClientTest`; `repro/clients/replace_empties_table_named_old.py`.
