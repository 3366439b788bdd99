# jdbc10: counting edits was quadratic after ANALYZE

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `status` and `close()` ran for minutes with 100,000 unsent updates.
- **Cause:** With statistics of one row, SQLite scans for a correlated range subquery. `unlikely()` and BETWEEN do not change that plan.
- **Fix:** The query uses `lag()`, which reads each record once under any plan. The upgrade recreates the view.
- **Cost:** Not timed.
- **Tests:** `repro/clients/analyze_hangs_status.py`.
