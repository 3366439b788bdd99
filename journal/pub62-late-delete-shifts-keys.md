# A late DELETE shifts the keys of a table that a second file refills

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** The rows get other keys than in SQLite.
- **Cause.** The latest tombstone is then not that of the migration that emptied the table.
- **Fix.** None yet. Ignoring the tombstones' order caused the loss of [pub64](pub64-earlier-reseeding-releases-keys.md). An exact
  rule needs the migration to record that it left the table empty.
- **Cost.** None.
- **Tests.** `repro/regressions/late_delete_shifts_refilled_keys.py` fails.
