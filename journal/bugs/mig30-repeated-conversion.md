# A rebuild converted a local total twice

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** the total was 30000 instead of 300.
- **Cause:** sites fire a kept UPDATE trigger for converted values, and also run the file's UPDATE of the total.
- **Fix:** `RepeatedConversionCheck` refuses the file, and one that also edits the rebuilt table, which the generator found.
- **Cost:** it also refuses files whose trigger would be idempotent.
- **Tests:** `GeneratedRebuildTest`, `repro/regressions/kept_trigger_repeats_conversion.py`.
