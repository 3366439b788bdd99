# A trigger and its replacement both fired

- **Found by:** an independent, model-run test of migrations.
- **Symptom:** each row was indexed twice. No release had it.
- **Cause:** the triggers for the residual edits were deduplicated only by name.
- **Fix:** that of mig25, which selects triggers that existed together.
- **Cost:** that of mig25.
- **Tests:** `LocalObjectMigrationTest`, `repro/regressions/renamed_trigger_fires_twice.py`.
