# An update of a long-deleted row was listed as `missing_row`

- **Found by** an independent, model-run test of collected history.
- **Symptom.** The quarantine counted an edit that could never apply, while any other batch was held.
- **Cause.** Without the tombstone, the row looked as if its INSERT had not arrived.
- **Fix.** In part: an update is not listed if its row was adopted, or if no held batch precedes it. The other cases need the
  listing to know which rows the held batches insert.
- **Cost.** None measured.
- **Tests.** `repro/history/deleted_row_listed_as_missing.py`, and an expected failure in `AwaitedWriteTest`.
