# A migration reused the key of a late row

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** A pinned site inserted and deleted a row in a cleared table. A later migration reused its key, and a late DELETE removed the new row.
- **Cause.** An attempt at [pub62](pub62-late-delete-shifts-keys.md) accepted every tombstone from an older schema version.
- **Fix.** That of [pub73](pub73-late-delete-hides-reinserted-key.md).
- **Cost.** pub62 stays open.
- **Tests.** `MigrationKeyTest`, `repro/regressions/late_row_key_is_released.py`.
