# A rebuild could not repeat an untyped STORED column of 0.2.0

- **Found by:** an independent, model-run test of the schema rules.
- **Symptom:** `cents AS (euros * 100) STORED NOT NULL` was refused as a changed column. No release had this.
- **Cause:** only the new definition got `+ 0`.
- **Fix:** both definitions are normalized before the comparison.
- **Cost:** none.
- **Tests:** `repro/schema/unchanged_stored_column_refused.py`.
