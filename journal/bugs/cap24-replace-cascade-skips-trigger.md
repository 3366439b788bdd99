# A TEMP DELETE trigger missed the rows of a REPLACE's cascade

- **Found by** an independent, model-run test of the fixes to the driver and to publishing.
- **Symptom.** It did not fire for a child in the same table.
- **Cause.** The condition of [cap22](cap22-replace-fires-temp-trigger.md) holds throughout the REPLACE's delete.
- **Fix.** Such a table gets no condition, so its trigger again fires for the replaced row too, which is part of cap22. An exact
  condition would name a generated table that a migration can drop.
- **Cost.** None.
- **Tests.** `repro/regressions/replace_cascade_skips_temp_trigger.py` fails for that remainder.
