# `setMaxRows` limited the count of a write with RETURNING

- **Found by** an independent, model-run test of the clients and the operator's manual.
- **Symptom.** An UPDATE of three rows reported one.
- **Cause.** The driver counted through the limited result set.
- **Fix.** It lifts the limit while it counts.
- **Cost.** None.
- **Tests.** `StatementTest`, `repro/clients/max_rows_limits_update_count.py`.
