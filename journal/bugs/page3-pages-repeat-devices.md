# The device table's pages repeated and omitted devices

**Found by.** An independent, model-run test of the admin page in a browser.

**Symptom.** After three laptops synced between two pages, three appeared twice and three never.

**Cause.** Each page was an offset into a new sort by last sync.

**Fix.** The depot keeps its last 32 orders, and later pages continue the order of the first. A cursor on the sort key was
rejected, because a device that moves before the cursor is still omitted.

**Tests.** `tests/system/admin_page/next_page_repeats_devices.py`. It now stops the periodic refresh, which could replace the
first page after the script had read it. It fails without the fix.
