# A removed view's triggers were not reported

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** their SQL was lost.
- **Cause:** DROP VIEW drops them implicitly.
- **Fix:** `SiteObjects` creates a site's triggers on views again, or lists them in `local_removed_object`.
- **Cost:** none known.
- **Tests:** `repro/regressions/removed_view_loses_trigger.py`.
