# A migration reused the key of a late row

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** A pinned site inserted and deleted a row in a cleared table. A later migration reused its key, and a late DELETE removed the new row.
- **Cause.** The fix of [pub62](pub62-late-delete-shifts-keys.md) accepted every tombstone from an older schema version.
- **Fix.** Headquarters must also have had the deleted row's INSERT when it cleared the table. If that INSERT has no timestamp, the clearing
  migration must list the key.
- **Cost.** A migration lists at most 16 KiB of keys. After a late DELETE of an adopted row of a larger table, the refill skips the old keys.
- **Tests.** `MigrationKeyTest`, `repro/regressions/late_row_key_is_released.py`.
