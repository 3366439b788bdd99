# The page gave wrong ages of the last sync

**Found by.** An independent, model-run test of the admin page in a browser.

**Symptom.** A laptop with drift was "Not synced in 24 h" after 4 s, and a watching one showed a last sync of minutes ago.

**Cause.** "Not synced" used the age of the oldest edit that may be unsent, which drift makes unknown. A watcher reports only when
its status changes, or after five minutes.

**Fix.** "Not synced" uses the last report and a refused push; "May have unsent work" keeps the other age. The depot marks a
watcher's report, and the page shows "watching as of" its time. A report after each push was rejected, because it would be
gossiped to every depot.

**Tests.** `tests/system/admin_page/drifted_laptop_has_wrong_sync_age.py`. No test covers the watcher's text.
