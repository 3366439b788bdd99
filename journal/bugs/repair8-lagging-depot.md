# A lagging depot made `repair` resend another site's value

**Found by** an independent, model-run test of replication.

**Symptom.** A confirmed 12 became 11 everywhere.

**Cause.** A value whose write the reference lacked was recorded again at the time of the repair.

**Fix.** The repair is rolled back, so the drift still marks the gap for the next attempt.

**Cost.** `repair` needs a depot that has the site's writes of the differing cells.

**Test.** `repro/replication/repair_with_lagging_depot.py`, `RowRecoveryPropertyTest`.
