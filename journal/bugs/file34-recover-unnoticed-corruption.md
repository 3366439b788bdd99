# Recover unnoticed corruption

Found by an independent, model-run test of the operator's tools. `recover` failed on a corrupt file that the server had not
noticed.

**Cause.** It relied on the marker.

**Fix.** It checks the whole file first.

**Tests.** `repro/operations/recover_unnoticed_corruption.py`.
