# The page ignored a saved address in an open tab

**Found by.** An independent, model-run test of the admin page in a browser.

**Symptom.** The filters stayed. "Next" also kept the scroll position, and a typed year took six digits.

**Cause.** The fragment was read only at load.

**Fix.** The page reads it on each change that it has not made itself, resets the scroll position, and limits the year.

**Tests.** `tests/system/admin_page/saved_address_is_ignored.py`.
