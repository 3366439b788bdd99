# The admin page opened as healthy

- **Found by** an independent, model-run test of the admin page in a browser.
- **Symptom.** A violation showed only after the first scan.
- **Cause.** A missing or outdated result counted as clean.
- **Fix.** The page says "checking" until that scan ends.
- **Cost.** None known.
- **Tests.** `ViolationMonitorTest`, `repro/admin/healthy_before_first_scan.py`.
