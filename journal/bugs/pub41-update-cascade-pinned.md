# A pinned site attached rows to the wrong parent

- **Found by** an independent, model-run test of large replicas. No release had it.
- **Symptom.** After ON UPDATE CASCADE renumbered keys, a pinned site applied newer rows under the old numbers.
- **Cause.** The fix of pub36 kept the column id for every foreign-key action.
- **Fix.** ON UPDATE CASCADE gives its column a new id, so the site holds those rows.
- **Cost.** A pinned site holds more edits.
- **Tests.** `repro/regressions/update_cascade_misapplied_when_pinned.py`.
