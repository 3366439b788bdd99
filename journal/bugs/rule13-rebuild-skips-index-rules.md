# A rebuild did not check its unchanged indexes

- **Found by:** an independent, model-run test of the schema rules.
- **Symptom:** after `size` became REAL, an index on `size || ' ' || unit` was corrupt for 3.40 clients.
- **Cause:** only new indexes were checked.
- **Fix:** `TableRules` checks the retained indexes and generated columns, and reports the obstacles that the older definition did not have.
- **Cost:** such rebuilds are refused.
- **Tests:** `MigrationRefusalTest`, `repro/schema/rebuild_skips_index_rules.py`.
