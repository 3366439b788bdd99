# The upgrade ended the corrections of a file that 0.4.0 ran wrongly (upg62)

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** Release 0.4.0 had published a file that resolved a merged duplicate and then upserted. After the upgrade, its first late edit was listed: "its file gives another result when it runs again".

**Cause.** The first run of a shadow compares its result with the published rows, to detect a file that is not repeatable. The fixes of statements beside merged duplicates fail that comparison.

**Fix.** If 0.4.0 published the file and the run meets a violated UNIQUE index, the difference is sent as a correction. It gives plain SQLite's result, and yields to the new schema like any other. Every other file keeps the comparison, which also guards against an incomplete shadow replica.

**Cost.** Such a file is not tested for repeatability, and its published rows can change without a late edit. If it now fails on the published rows, its late edits are still listed.

**Test.** `tests/system/upgrade/previous_upsert_ends_corrections.py`.
