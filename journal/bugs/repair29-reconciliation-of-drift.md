# Reconciliation replicates drift

Found by an independent, model-run test of the fixes to `restore` and `repair`. After an unsent upsert, a recreated table or a
re-added column made `sync` or `restore` replicate a DELETE or a NULL.

**Cause.** `Reconciler` read whichever table and columns had the published names.

**Fix.** It appends nothing for a table whose capture triggers differ from the baseline.

**Tests.** `repro/operations/sync_deletes_upserted_rows.py`, `repro/operations/restore_deletes_upserted_rows.py`,
`repro/operations/sync_clears_upserted_value.py`.
