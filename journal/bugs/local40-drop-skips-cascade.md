# DROP TABLE of a local parent skipped its cascade

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** child rows stayed under `PRAGMA foreign_keys = ON`.
- **Cause:** only data statements were marked for `ForeignKeyActions`.
- **Fix:** the DROP is marked too, and runs its implicit DELETE.
- **Cost:** none known.
- **Tests:** `repro/regressions/local_drop_skips_cascade.py`.
