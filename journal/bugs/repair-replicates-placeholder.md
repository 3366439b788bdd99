# A repair replicated its placeholder

**Found by** an independent, model-run test of `repair`.

**Symptom.** After a rebuild had renamed a NOT NULL column, a new row had the price 0 on every site.

**Cause.** The placeholder for a lost column was recorded with the new row.

**Fix.** Such a row is kept in `local_*` tables and not recorded. A row whose added columns lack the restored value of a lost column is reported too, which covers nullable columns and UPDATEs. Both exit with 1.

**Cost.** The operator inserts those rows again.

**Tests.** `repair_replicates_placeholder.py`, `RepairInferenceTest`.
