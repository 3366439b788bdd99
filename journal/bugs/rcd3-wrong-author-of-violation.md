# `review` named the wrong author of a violation

- **Found by** an independent, model-run check of recorded requests.
- **Symptom.** A violation on a transformed or generated column was attributed to the row's inserter. A column with the parent table's name counted as part of the foreign key.
- **Cause.** The names of the written columns were searched in the constraint's description.
- **Fix.** Invariant: the author made the last write of a column that the constraint reads. The columns now come from its expressions, generated columns and lineage.
- **Cost.** An acknowledged violation whose author changes is open again.
- **Tests.** `conflicts/review_names_wrong_violation_author.py`.
