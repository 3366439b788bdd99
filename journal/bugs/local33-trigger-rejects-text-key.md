# A kept trigger rejected a key that had become text

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** every INSERT and `join` failed with a datatype mismatch.
- **Cause:** the trigger still compiled, but passed the key as a rowid.
- **Fix:** `TextKeyProbe` fires it on empty tables. `migrate` refuses the file if a published trigger fails, and a site removes and reports its own.
- **Cost:** such a file must drop or replace the trigger. The probe fires one row, so it misses a statement whose condition rejects that row.
- **Tests:** `LocalObjectMigrationTest`, `repro/regressions/kept_trigger_rejects_text_key.py`.
