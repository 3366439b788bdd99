# An upsert failed instead of waiting for the write lock

**Found by** an independent, model-run test of the driver.

**Symptom.** On a connection with a TEMP table or ATTACH, `ON CONFLICT(unique_column)` failed with "does not match" if another connection had the write lock while a WAL restart was due.

**Cause.** `WalRestartControl` ran EXPLAIN on the text before its rewrite, to learn whether it writes `data.db`.

**Fix.** `WriteTargets` resolves the target's name, and EXPLAIN remains only for DDL. The first attempt kept EXPLAIN and treated a compile error as a write. A test then showed that EXPLAIN of a write also resets `changes()`.

**Cost.** While a restart is due, a connection with a TEMP trigger on a TEMP or attached table waits before each write, even if the trigger does not write `data.db`.

**Test.** `tests/system/driver/deferred_upsert_fails_while_waiting.py`.
