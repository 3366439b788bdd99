# New rows of a recreated table overwrote unrelated rows

**Found by** an independent, model-run test of ORMs.

**Symptom.** A table was recreated empty and got as many rows as it had. They replaced the old rows on every site.

**Cause.** Only absent rows suggested that a table was no copy.

**Fix.** So does a majority of changed rows with the low rowids that an empty table assigns.

**Cost.** An uncaptured UPDATE of most rows of such a table is undone and kept, with exit code 1.

**Tests.** `repair_overwrites_rows_with_reused_keys.py`, `DriftHistoryPropertyTest`, `RepairInferenceTest`.
