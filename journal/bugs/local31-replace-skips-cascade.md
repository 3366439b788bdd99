# REPLACE on a local table with a trigger skipped its cascade

- **Found by:** a review of the fix of local11.
- **Symptom:** the replaced row's children stayed.
- **Cause:** `ForeignKeyActions` needs recursive triggers for REPLACE, and any trigger of the application disabled them.
- **Fix:** recursion stays on, and the target's DELETE triggers are suspended meanwhile. If a trigger writes a table that has triggers,
  `RecursionGuards` keeps each from firing inside itself. `migrate` refuses a REPLACE for which that cannot work, as with `RAISE(IGNORE)`.
- **Still open:** such a trigger that only a site has, which `migrate` cannot see. Beside triggers that write tables with triggers,
  a REPLACE inside a trigger and a cycle of several tables also skip actions.
- **Tests:** `LocalObjectMigrationTest`; in `repro/usage`, `local_replace_skips_cascade.py` and `self_writing_trigger_skips_cascade.py`.
  The open part: `site_trigger_skips_cascade.py`.
