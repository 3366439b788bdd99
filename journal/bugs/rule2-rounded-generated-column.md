# A generated column with round() differed between sites

- **Found by:** an independent, model-run test of storage.
- **Symptom:** a 3.40 author stored 132.20 and all other sites 132.19.
- **Cause:** each site computes generated columns with its own SQLite.
- **Fix:** the allowlist of [rule1](rule1-rounded-index.md). An unchanged column is not checked again, so its table can still be altered.
- **Cost:** such columns are refused. Existing values differ until a migration replaces the column.
- **Tests:** those of rule1, and `repro/storage/rounded_generated_column.py`.
