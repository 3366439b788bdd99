# Concurrent DELETEs removed a listed conflict

- **Found by** an independent, model-run final check, with `check local`, `run_load.py` and simulator seed 900518.
- **Symptom.** A value of an INSERT lost to a concurrent UPDATE. Its entry disappeared after two sites deleted the row.
- **Cause.** Since the fix of [conf51](conf51-snapshot-lists-known-delete-of-insert.md), `ConflictRules` treated a value as knowingly deleted if the tombstone named its INSERT, even if the DELETE had seen a later value.
- **Fix.** The INSERT's time counts only in a snapshot, and only if the column's time precedes it.
- **Cost.** None.
- **Tests.** `repro/history/delete_removes_listed_conflict.py`.
