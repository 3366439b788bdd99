# A joining site's trigger saw later rows

- **Found by:** an independent, model-run test of local objects.
- **Symptom:** a trigger that acts on the first row of a group never acted.
- **Cause:** the replay kept all other rows, so that a lookup finds a parent with a greater rowid.
- **Fix:** if the triggers match their own table only by equality of the same column, every insertion order is valid, and the replay starts from an empty table.
- **Cost:** a table whose triggers need both still sees later rows: a snapshot does not record the order of insertion.
- **Tests:** `LocalObjectMigrationTest`, `repro/regressions/join_trigger_sees_later_rows.py`.
