# A merged product beyond 64 bits blocked sync

- **Found by:** an independent, model-run test of the schema rules.
- **Symptom:** with `total INTEGER AS (quantity * price) STORED` in a STRICT table, two laptops each set one factor to 4e9. Their later edits never arrived.
- **Cause:** the merged row's product is a real number, which STRICT rejects.
- **Fix:** the merge connection parses such a table without STRICT, as it ignores CHECK constraints. `BatchValidator` still checks the other columns' types.
- **Cost:** the row violates its type until a factor is corrected; until then SQLite can reject other updates of it and a rebuild of the table.
- **Tests:** `repro/schema/merged_product_overflows_strict_type.py`.
