# A lookup row with a derived label was deleted

**Found by** an independent, model-run test of the correction fixes, before their release.

**Symptom.** With `INSERT OR IGNORE INTO state(code, label) SELECT state, upper(state) FROM job`, a correction deleted a row that an offline site had referenced, and listed the late edit.

**Cause.** `DistinctValueTables` took the label for a value that can be out of date.

**Fix.** A value that reads only the source columns of UNIQUE columns counts as identifying.

**Cost.** None known.

**Tests.** `corrections/labeled_lookup_lists_effective_edit.py`, `CorrectedRowTest`.
