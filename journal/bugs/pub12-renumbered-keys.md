# A late edit reached another row after keys were renumbered, unlisted

- **Found by** an independent, model-run test of migrations.
- **Symptom.** After `SET position = position - 1`, an offline update showed in the next row. Late edits that changed the outcome
  of OR IGNORE, OR REPLACE or a rebuild's filter were not listed either (pub21).
- **Cause.** `ResidualFootprint` had only the columns that a statement names, and a reused key looks like an update of the
  differing columns.
- **Fix.** Every column counts if a statement assigns a key, resolves UNIQUE conflicts, or inserts into a filtered copy. A
  filter's aliases count as their expressions.
- **Cost.** More harmless edits are listed. The edit still merges under its old key.
- **Tests.** `LateEditListingTest`, `repro/schema/renumbered_key_misapplies_edit.py`, `repro/schema/missed_edits_not_listed.py`.
