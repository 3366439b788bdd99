# The admin page was healthy while its scan failed

- **Found by** an independent, model-run test of the admin page in a browser.
- **Symptom.** A failed violation scan hid a violation, and the metric was 0.
- **Cause.** The exception was only logged.
- **Fix.** A failed scan is a problem of the depot, and the metric is NaN.
- **Cost.** None known.
- **Tests.** `ViolationMonitorTest`, `repro/admin/healthy_after_failed_scan.py`.
