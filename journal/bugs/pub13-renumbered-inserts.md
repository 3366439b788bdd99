# A migration's large INSERT renumbered its rows

- **Found by** an independent, model-run test of migrations.
- **Symptom.** Beyond 16,384 rows, keys changed after triggers had copied them. Consecutive explicit keys changed too.
- **Cause.** `KeyRunAllocator` let SQLite assign keys past the end of a run, and moved them afterwards. Its writes to
  `sqlite_sequence` also changed `last_insert_rowid()` and `changes()` (pub18), and it let SQLite reuse the key of a deleted
  adopted row (pub19).
- **Fix.** Temporary triggers choose each assigned key before the row is inserted, with the marker row that capture uses. The
  keys follow the largest tombstone, and come from runs that no site owns (pub14).
- **Cost.** Two triggers per assigned key in the dry run. A file that needs such keys under `PRAGMA ignore_check_constraints` can
  be refused.
- **Tests.** `MigrationKeyTest`, `repro/schema/large_insert_orphans_trigger_rows.py`, `repro/sizes/explicit_keys_renumbered.py`.
