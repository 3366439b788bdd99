# A refilled lookup table got other keys than in SQLite

- **Found by** an independent, model-run test of migrations.
- **Symptom.** After DELETE and INSERT without keys, the rows had keys 3 and 4, and references to 1 and 2 broke.
- **Cause.** The file ran with the AUTOINCREMENT that Syncline adds.
- **Fix.** The added keyword is marked with a comment, and removed on the copy on which the file runs.
- **Cost.** Tables that an earlier release created lack the mark, and their declaration is not stored. They behave as before
  until they are rebuilt.
- **Tests.** `MigrationKeyTest`, `repro/sizes/reseeded_table_gets_other_keys.py`.
