# A seal fired UPDATE triggers for an unchanged row

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** a local audit table recorded an update that nobody made.
- **Cause:** `GeneratedValues` compared a REAL column with the integer above 2^53 that it had rounded.
- **Fix:** such a value is compared after its conversion to REAL.
- **Cost:** none known.
- **Tests:** `repro/regressions/seal_fires_local_update_trigger.py`.
