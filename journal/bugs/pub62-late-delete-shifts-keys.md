# A late DELETE shifts the keys of a table that a second file refills (open)

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** The rows get other keys than in SQLite.
- **Cause.** A tombstone that follows the clearing keeps the table's keys reserved.
- **Fix.** A migration now records each table that it leaves empty after a DELETE without a condition, which replaces the rules of pub61 and pub64. Two attempts to release the keys despite a late tombstone lost rows (pub68, pub73), and are undone.
- **Cost.** An optional list in migration format 3, and one scan of the empty table's row clocks.
- **Tests.** `MigrationKeyTest`. `repro/regressions/late_delete_shifts_refilled_keys.py` fails.
