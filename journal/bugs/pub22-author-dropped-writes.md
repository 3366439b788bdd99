# The author did not list its dropped values

- **Found by** an independent, model-run test of migrations.
- **Symptom.** Every site but the author listed its writes to a dropped column.
- **Cause.** Edits that were sealed before the migration ran were checked only against headquarters-only statements.
- **Fix.** `DiscardedWrites` checks them against drops and transforms too.
- **Cost.** That of pub7.
- **Tests.** `LateEditListingTest`, `repro/schema/author_not_told_of_dropped_writes.py`.
