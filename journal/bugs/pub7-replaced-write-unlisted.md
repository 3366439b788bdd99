# A data fix discarded later edits silently

- **Found by** an independent, model-run test of migrations.
- **Symptom.** After `SET price = 120 WHERE id = 1`, a late write of 150 was transformed to 120. No site listed it, and `history`
  called it current.
- **Cause.** Every write that went through a transform counted as applied.
- **Fix.** `IgnoredWrites` evaluates the row with other values in the write's place. If the result does not depend on it,
  headquarters and the author list it, and `history` says `dropped`. Matching the statement's form was rejected, because a CASE or
  a function can do the same. `DiscardedWrites` also checks the edits that were sealed or merged before the migration ran,
  including the author's own values of dropped columns (pub22). A transform that fails on a key lists the INSERT (pub23).
- **Cost.** At least one more evaluation per late write of a transformed column, at headquarters and the author. Headquarters
  scans the affected tables' row clocks in the migration's transaction if edits arrived after the dry run. The test samples values,
  so it can list a harmless write.
- **Tests.** `LateEditListingTest`, `repro/usage/data_fix_discards_later_edit.py`.
