# jdbc10: counting edits was quadratic after ANALYZE

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `status` and `close()` ran for minutes with 100,000 unsent updates.
- **Cause:** With statistics of one row, SQLite scans for a correlated range subquery. `unlikely()` and BETWEEN do not change that plan.
- **Fix:** The query steps backward by rowid equality, which SQLite always runs as a lookup. `lag()` also worked, but counted 40,000 inserts in 72 to 106 ms instead of 4 to 7. The upgrade recreates the view.
- **Cost:** None for inserts. Updates were not timed.
- **Tests:** `repro/clients/analyze_hangs_status.py`.
