# Sync ages included the depot's clock error

- **Found by** an independent, model-run test of the admin page in a browser.
- **Symptom.** A depot four minutes slow showed "now" for 3.9 minutes.
- **Cause.** Records used the agreed clock, and the report the local one.
- **Fix.** Every time in the report is on the agreed clock.
- **Cost.** None known.
- **Tests.** `repro/admin/sync_age_includes_clock_error.py`.
