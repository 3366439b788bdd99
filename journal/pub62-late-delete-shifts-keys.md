# A late DELETE shifted the keys of a table that a second file refills

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** The rows got other keys than in SQLite.
- **Cause.** The author of the latest tombstone decided whether a migration had emptied the table. That rule also released the keys
  after a reseeding and a later conditional DELETE.
- **Fix.** A migration records each table that it leaves empty after a DELETE without a condition. The keys stay released until the table
  has a row, an edit of a later migration, or a tombstone from a migrated site. This replaces the rules of pub61 and pub64.
- **Cost.** An optional list in migration format 3, and one scan of the empty table's row clocks.
- **Tests.** `MigrationKeyTest`, `repro/regressions/late_delete_shifts_refilled_keys.py`.
