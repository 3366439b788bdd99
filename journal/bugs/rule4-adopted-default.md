# An adopted default differed between SQLite versions

- **Found by:** an independent, model-run test of schemas.
- **Symptom:** after `ADD factor DEFAULT 3.0` and adoption, a 3.40 laptop had 3 and headquarters 3.0.
- **Cause:** the versions complete a short record differently.
- **Fix:** `AdoptedValues` writes the bundled version's value into every record of such a table. A refusal would also have hit tables without short records.
- **Cost:** adoption rewrites and reindexes such a table. Files adopted earlier keep their short records.
- **Tests:** `AdoptionTest`, `repro/schema/adopted_default_diverges.py`.
