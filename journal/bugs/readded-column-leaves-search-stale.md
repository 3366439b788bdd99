# A column that was dropped and added again left a site's full-text index stale

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** The search found the dropped value and missed the present one, without a report.

**Cause.** `SiteObjects` detached the triggers that failed the DROP, and restored them because they compiled again.

**Fix.** If such a trigger names a dropped column, its indexes are rebuilt, and it is reported if it writes another table.

**Tests.** `ReusedNameTest`, `readded_column_leaves_search_stale.py`.
