# A joining site's self-join missed a parent

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** a local trigger did not find a parent with a greater key.
- **Cause:** `PeerQueries` ignored join conditions, so the replay started from an empty table.
- **Fix:** a query with a join or a subquery is no peer query.
- **Cost:** such a trigger sees later rows, as in 0.2.0.
- **Tests:** `repro/regressions/join_trigger_misses_joined_parent.py`.
