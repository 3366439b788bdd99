# More late edits that change the order of a copy were unlisted

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** `SELECT NULL, id ... ORDER BY due` numbered rows without listing a late write of `due`.
- **Cause.** [pub52](pub52-indirect-reads-unlisted.md) covered only omitted keys.
- **Fix.** Every ordered copy reads all columns, unless it is a permanent table with the source's key. So does INDEXED BY. Without
  either clause SQLite promises no order.
- **Cost.** More harmless edits are listed.
- **Tests.** `LateEditListingTest`, `repro/schema/ordered_copy_edit_unlisted.py`.
