# One row that a migration deleted released all deleted keys

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** A later migration reused a key that the application had deleted, and a late DELETE removed the new row.
- **Cause.** The fix of pub56 took any tombstone of a migration in an empty table for its emptying.
- **Fix.** See [pub61](pub61-last-partial-delete-releases-keys.md).
- **Cost.** None.
- **Tests.** `repro/regressions/partial_delete_releases_keys.py`.
