# REPLACE on a local table with a trigger skipped its cascade

- **Found by:** a review of the fix of local11.
- **Symptom:** the replaced row's children stayed.
- **Cause:** `ForeignKeyActions` needs recursive triggers for REPLACE, and any trigger of the application disabled them.
- **Fix:** recursion stays on unless a trigger writes a table that has triggers. The target's DELETE triggers are suspended meanwhile.
- **Cost:** the cascade is still skipped in that case, and if a table with a DELETE trigger is its own descendant.
- **Tests:** `LocalObjectMigrationTest`, `repro/usage/local_replace_skips_cascade.py`.
