# A key change converted a local total twice

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** the total was 597 instead of 300.
- **Cause:** the replay ignored local writes before CREATE TABLE.
- **Fix:** any write of the table by the file suppresses the trigger, and `status` names it.
- **Cost:** the report also appears if the table is correct.
- **Tests:** `GeneratedRebuildTest`, `repro/regressions/key_change_repeats_conversion.py`.
