# `repair` reverted the late edits of a forked chain

**Found by** an independent, model-run test of operations.

**Symptom.** Edits that `replaced-1` delivered after 12 days were undone everywhere.

**Cause.** `CommonHistory` took every write before the horizon and below its author's greatest clock as merged.

**Fix.** It needs evidence: the site covers the reference's cut for its horizon, or the chain records show no missing
batch at that time (`AppliedChain.compareWith`). Otherwise the reference's value wins and a local table keeps the row.
`SnapshotRecovery` uses the same records. They miss a fork that the reference has forgotten while the site has the
oldest batch that it remembers.

**Cost.** If neither is available, missed writes of collected rows must be repeated by hand.

**Test.** `repro/operations/repair_reverts_late_edits.py`, `RepairInferenceTest`.
