# The upgrade ends the corrections of a file that 0.4.0 ran wrongly (upg62, open)

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** Release 0.4.0 had published a file that resolved a merged duplicate and then upserted. After the upgrade, its first late edit was listed: "its file gives another result when it runs again".

**Cause.** The first run of a shadow compares its result with the published rows, to detect a file that is not repeatable. Each fix that changes a file's result fails that comparison.

**Options.** None was implemented. Omitting the comparison for older files would let a file that is not repeatable rewrite rows at each run. Comparing two new runs instead would miss a dependency on the time or the site, and would change published rows without a late edit.

**Test.** `tests/system/upgrade/previous_upsert_ends_corrections.py`, an expected failure.
