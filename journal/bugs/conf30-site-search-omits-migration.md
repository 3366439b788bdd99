# The search for headquarters' lost writes omitted migrations

- **Found by:** an independent, model-run test of the fixes to the conflict list.
- **Symptom:** `conflicts --site headquarters` omitted a migration's lost write.
- **Cause:** It read only the log, which has no residual batches.
- **Fix:** For headquarters it also reads the residual batches of the applied migrations.
- **Cost:** That search reads every residual batch twice; not measured.
- **Test:** `repro/history/site_search_omits_migration_write.py`.
