# A refilled lookup table got other keys than in SQLite after a DELETE

- **Found by** an independent, model-run test of migrations with offline and pinned laptops.
- **Symptom.** Its rows had the keys 4 and 5 instead of 1 and 2, and references broke.
- **Cause.** The fix of pub19 continued after the largest deleted key, also in a table that the file had emptied.
- **Fix.** Deleted keys no longer count once the file assigns a key in a table that it has emptied.
- **Cost.** A late edit of a reused key changes the new row, and is listed.
- **Tests.** `MigrationKeyTest`, `repro/schema/reseed_after_delete_gets_other_keys.py`.
