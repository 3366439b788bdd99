# Undoing a cascade erased a later row

**Found by** an independent, model-run test of ORMs.

**Symptom.** A row that got the key of a cascaded row was overwritten, without a copy and with exit code 0.

**Cause.** Every cell of a removed write was restored, whatever the table had by then.

**Fix.** `OutboxWriteRemover` keeps the removed values. A stored value that is neither one of them nor the expected value puts the row in `local_unverified_*`, with exit code 1.

**Cost.** A temporary copy of the removed values.

**Tests.** `repair_erases_write_after_cascade.py`, `DriftHistoryPropertyTest`.
