# `ON CONFLICT(column)` fails in a trigger (open)

**Found by** an independent, model-run test of the driver.

**Symptom.** The driver accepts a TEMP or local trigger with an upsert on a UNIQUE column of a replicated table. Each statement that fires it then fails with "does not match", before any change.

**Cause.** The target must repeat the predicate of the enforcing index, which changes with the exempt rows. The driver adds it at each execution, but SQLite stores a trigger's text.

**No fix.** The driver and every merge would have to rewrite these triggers when the predicate changes. That was not tried. An upsert without a target works.

**Test.** `tests/system/driver/upsert_in_trigger_fails.py`.
