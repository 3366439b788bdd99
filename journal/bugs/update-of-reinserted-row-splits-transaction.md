# An UPDATE of a reinserted row split its transaction

**Found by** an independent, model-run test of the limits that the journal admits.

**Symptom.** A transfer first showed on an earlier row with the same key. When that row's DELETE arrived, only the other side of the transfer
remained.

**Cause.** A batch awaited an INSERT only if the row was absent.

**Fix.** It also awaits a named INSERT of another site that is later than the stored row's, and later than everything applied of that site. The second
test excludes a collected row clock.

**Cost.** An UPDATE also waits where the later INSERT was a REPLACE or a concurrent INSERT, since a receiver cannot tell that no DELETE is in transit.
On a pinned site that lasts until the INSERT applies.

**Tests.** `tests/system/sync/update_of_reinserted_row_splits_transaction.py`, `BatchSchedulerTest`.
