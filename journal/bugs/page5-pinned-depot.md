# A pinned depot did not count as behind the schema

**Found by.** An independent, model-run test of the admin page in a browser.

**Symptom.** It was in neither the filter nor the version table, and its own page showed no pin.

**Cause.** Both selected only devices.

**Fix.** The version table and the filters "Behind the schema" and "Pinned" cover all sites. The page shows its depot's pin.

**Tests.** `tests/system/admin_page/pinned_depot_is_not_behind.py`.
