# Late edits of indirectly read columns were unlisted

- **Found by** an independent, model-run test of migrations with offline and pinned laptops.
- **Symptom.** A late write changed the result of ORDER BY, `IN table` or `WHERE end ...`, and no site listed it.
- **Cause.** The footprint omitted a lone ORDER BY and `IN table`, and took a column named `end` or `match` for a keyword after
  WHERE.
- **Fix.** All of them count as reads.
- **Cost.** More harmless edits are listed.
- **Tests.** `LateEditListingTest`, `repro/schema/missed_input_columns_not_listed.py`.
