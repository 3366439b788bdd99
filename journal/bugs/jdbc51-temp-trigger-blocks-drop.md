# A broken TEMP trigger blocked a local DROP

- **Found by** an independent, model-run test of the fixes to the driver and to publishing.
- **Symptom.** The driver refused valid DDL.
- **Cause.** `LocalTriggerGuard` chose errors by their text, which does not name the trigger.
- **Fix.** After an error it compiles again without the TEMP triggers, in a savepoint. Every error then counts, except a missing
  function or unchanged table.
- **Cost.** The savepoint's rollback ends the connection's open queries.
- **Tests.** `LocalTriggerGuardTest`, `repro/regressions/temp_trigger_blocks_drop_index.py`.
