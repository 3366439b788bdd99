# A STRICT generated column stopped a migration

- **Found by:** an independent, model-run test of schemas.
- **Symptom:** a rebuild added `total INTEGER AS (hours * rate) STORED`, which rejected a laptop's `hours = 2.5`.
- **Cause:** only ADD COLUMN checked the type, and accepted any expression that began with CAST.
- **Fix:** `ComputedValueRules` compares the inferred type with the column's, also if only an input's type changes. VIRTUAL columns are always checked, since a 3.40 author does not enforce their type.
- **Cost:** such columns need a CAST.
- **Tests:** `MigrationRefusalTest`, `ExpressionDifferentialTest`, `repro/schema/strict_generated_column_blocks_laptop.py`.
