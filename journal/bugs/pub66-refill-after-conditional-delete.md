# A later file skips the keys that a conditional DELETE or a cascade freed

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** The rows of the later file get other keys than in SQLite. The same follows a refill with fewer rows.
- **Cause.** Only a file that leaves the table empty after a DELETE without a condition releases its keys for later files.
- **Fix.** None. Sites identify a row by its key, so SQLite's keys would send the late edits of deleted rows to the new ones.
- **Failed attempt.** Releasing the keys of every table that a file leaves empty gave SQLite's keys, and brought back the loss of
  [pub61](pub61-last-partial-delete-releases-keys.md).
- **Cost.** None.
- **Tests.** `repro/schema/refill_after_conditional_delete.py` fails.
