# A full-text index read the table that took its content's name

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** searches returned the published table's rows.
- **Cause:** ALTER TABLE does not update the `content` option.
- **Fix:** `SiteObjects` rewrites the option with the rename.
- **Cost:** one schema reload for each such index.
- **Tests:** `repro/regressions/renamed_own_table_keeps_search_content.py`.
