# A migration right after an INSERT discards its generated key

- **Found by** an independent, model-run test of the fix of jdbc59.
- **Symptom.** `getGeneratedKeys()` is empty if a migration changes the type of the key between the INSERT and that call.
- **Cause.** The fix of jdbc59 reads the current schema, not that of the execution.
- **Fix.** None. That fix stays, because without it the call returns a wrong key.
- **Cost.** None.
- **Tests.** `repro/clients/rebuild_discards_generated_key.py` fails.
