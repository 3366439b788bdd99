# Late edits changed a migration's result, unlisted

- **Found by** an independent, model-run test of migrations.
- **Symptom.** Edits that changed the outcome of OR IGNORE, OR REPLACE or a rebuild's filter were not listed.
- **Cause.** `ResidualFootprint` had only the columns that a statement names.
- **Fix.** Every column counts for such a statement, and a filter's aliases count as their expressions.
- **Cost.** More harmless edits are listed.
- **Tests.** `LateEditListingTest`, `repro/schema/missed_edits_not_listed.py`.
