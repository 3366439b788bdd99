# A JSON chain inside a guard stopped a migration

- **Found by:** the project's own review, and reproduced by an independent, model-run test of schemas.
- **Symptom:** `CASE WHEN json_valid(doc) THEN doc ->> 'site' ->> 'city' END` failed on a laptop whose `site` was a string.
- **Cause:** a guard exempted its whole branch.
- **Fix:** `FallibleOperations` requires a guard for the input of each JSON operation.
- **Cost:** the chain is refused; `'$.site.city'` works. A site on which an already published chain fails migrates only once its row is corrected.
- **Tests:** `MigrationRefusalTest`, `ExpressionDifferentialTest`, `repro/schema/k40_json_chain_in_guard.py`.
