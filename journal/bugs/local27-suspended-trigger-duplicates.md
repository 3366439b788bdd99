# A suspended trigger duplicated a refill

- **Found by:** an independent, model-run test of migrations.
- **Symptom:** rows were indexed twice if the file also inserted one before DROP TRIGGER. No release had it.
- **Cause:** a trigger that saw any residual statement fired for all of them.
- **Fix:** that of mig25.
- **Cost:** that of mig25.
- **Tests:** `LocalObjectMigrationTest`, `repro/regressions/suspended_trigger_duplicates_refill.py`.
