# An invalid parameter read as an outage

**Found by.** An independent, model-run test of the admin page in a browser.

**Symptom.** `#sort=version`, or 0.0000001 hours, gave "This depot does not answer".

**Cause.** The page treated every HTTP error as an outage, and the server refused the exponent with which JavaScript prints a
small number.

**Fix.** The page shows the server's message for status 400, and the server accepts exponents.

**Tests.** `tests/system/admin_page/invalid_parameter_reads_as_outage.py`.
