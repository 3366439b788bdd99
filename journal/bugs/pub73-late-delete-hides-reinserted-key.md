# A late DELETE hid a later row of a cleared key

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** As in pub68.
- **Cause.** The second attempt at pub62 accepted a tombstone of the original row, but that can replace the tombstone of a later row.
- **Fix.** Any tombstone that headquarters lacked at the clearing keeps the keys reserved.
- **Cost.** pub62 stays open.
- **Tests.** `repro/regressions/late_delete_releases_reinserted_key.py`.
