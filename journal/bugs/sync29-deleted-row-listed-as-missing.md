# An update of a long-deleted row was listed as `missing_row`

- **Found by** an independent, model-run test of collected history.
- **Symptom.** The quarantine counted an edit that could never apply, while any other batch was held.
- **Cause.** Without the tombstone, the row looked as if its INSERT had not arrived.
- **Fix.** A merged update is listed only while a held batch inserts its row.
- **Cost.** A newly held batch that precedes such an update is decoded under the write lock. `_syncline_pending_update` has the
  column `insert_hash`.
- **Tests.** `AwaitedWriteTest`, `repro/history/deleted_row_listed_as_missing.py`.
