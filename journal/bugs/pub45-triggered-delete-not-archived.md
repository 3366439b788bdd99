# pub45: triggered delete not archived

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** Local rows that a local trigger deletes for a migration's DELETE of replicated rows are neither archived nor shown in the plan.
- **Cause:** `LocalRemovals` ignored residual edits.
- **Fix:** The plan and the archive include the tables from which local triggers of an edited replicated table can delete.
- **Cost:** Those tables are copied under the write lock, for any trigger event.
- **Test:** `repro/operations/triggered_local_delete_not_archived.py`.
