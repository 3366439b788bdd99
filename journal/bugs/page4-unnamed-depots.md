# The page did not name every depot that is down

**Found by.** An independent, model-run test of the admin page in a browser.

**Symptom.** A depot that had never served counted as healthy, and of seven dead ones two were never named.

**Cause.** The check skipped depots without an address, and the banner names five subjects.

**Fix.** The check covers every enrolled depot, and the table of depots marks each unreachable one.

**Tests.** `tests/system/admin_page/depot_that_never_served_is_healthy.py`.
