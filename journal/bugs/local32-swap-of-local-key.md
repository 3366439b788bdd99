# A swap is held if a local primary key mirrors the column

- **Found by** an independent, model-run test of local objects.
- **Symptom.** Receivers hold the batch.
- **Cause.** A batch lacks the author's intermediate values, and the fix of [local18](local18-mirrored-unique-swap.md) defers no
  primary key.
- **Attempt.** `DeferredUniqueCheck` declared the rowid alias a plain column during the merge, and then inserted the rows again
  under their new keys. The script passed. But moving the rows fired the mirror's own DELETE trigger, which removed another local
  table's row. A trigger with `WHERE position = old.position` still failed, because it matches both rows after the first update.
- **Fix.** None. A complete rewrite of the mirror must also preserve its triggers, foreign keys and assigned keys. A held batch
  is reported and loses nothing.
- **Tests.** `repro/usage/unique_swap_blocks_local_key.py` fails.
