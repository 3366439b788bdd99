# A page merge skipped a new local trigger

Found by an independent, model-run test of local objects. A full-text index that was created beside `sync --watch`
lacked 5,000 merged rows.

**Cause.** The writer was chosen before the transaction that reads the change token.

**Fix.** `PageMerge` looks for local triggers after that transaction, and aborts to the SQL writer.

**Cost.** One read of the schema cookie per page merge.

**Test.** `repro/storage/new_trigger_skipped.py`.
