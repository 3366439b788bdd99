# A late DELETE shifted the keys of a refilled table

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** The rows got other keys than in SQLite.
- **Cause.** That of [pub61](pub61-last-partial-delete-releases-keys.md).
- **Fix.** The same.
- **Cost.** None.
- **Tests.** `repro/regressions/late_delete_shifts_refilled_keys.py`.
