# admin30: violations undercounted

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** `violations` reports only the listed rows as `violation_count`, without a warning, if large values truncate its list.
- **Cause:** A list shorter than `limit` counted as complete, although it also has a byte limit.
- **Fix:** `violations` counts separately whenever it finds a violation.
- **Cost:** A second scan in that case.
- **Test:** `repro/operations/large_violations_undercounted.py`.
