# Two valid edits merged to a row that an expression rejected

- **Found by:** an independent, model-run test of recorded client requests.
- **Symptom:** with an index on `json_extract(body, '$.meter') WHERE format = 'json'`, every site held one author's edits.
- **Cause:** the rules counted the inputs of a term without its WHERE, and did not consider STRICT types or `abs()` on merged rows.
- **Fix:** an operation that can fail is guarded or refused if it and the conditions around it read more than one column. Dropping an existing index releases the held edits.
- **Cost:** such schemas are refused. `INTEGER AS (a * b)` on integers in a new STRICT table stays accepted, and still rejects a merged product beyond 64 bits.
- **Tests:** `MigrationRefusalTest`, `repro/schema/merged_row_fails_expression.py`, `repro/storage/version_dependent_schema_upgrade.py`.
