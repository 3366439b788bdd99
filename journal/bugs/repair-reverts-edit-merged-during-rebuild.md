# A repair reverted edits that were merged during a rebuild

**Found by** an independent, model-run test of `repair`.

**Symptom.** An UPDATE and a DELETE that were merged between a table's copy and its DROP TABLE were reverted on every site, with exit code 0.

**Cause.** Equal clocks with different values counted as proof of a missed write. A stale copy gives the same evidence.

**Fix.** Such a difference is restored and kept in `local_unverified_*`, with exit code 1; see [the decision](../stale-table-copies.md). A transform is treated likewise. Comparing with stored inputs of the transform failed, since rows without clocks have none; the transform is evaluated instead.

**Cost.** A real missed write over another site's dated write must often be repeated.

**Tests.** `repair_reverts_edit_merged_during_rebuild.py`, `DriftHistoryPropertyTest`, `RepairInferenceTest`.
