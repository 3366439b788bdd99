# A connection kept reading a deleted file

- **Found by** an independent, model-run test of the driver fixes.
- **Symptom.** After `data.db` was fetched again, a pooled connection returned old rows.
- **Cause.** Auto-commit queries skipped the check of the files.
- **Fix.** They make it, and the connection closes with state 08006.
- **Cost.** Two `stat` calls per auto-commit query.
- **Tests.** `repro/clients/replaced_database_serves_stale_reads.py`.
