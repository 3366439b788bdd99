# Snapshots held indexed values of deleted rows

- **Found by** an independent, model-run test of depots and revocation.
- **Symptom.** A new laptop's file had e-mail addresses that were deleted before adoption.
- **Cause.** `sqlite_stat4` stores sample keys, and snapshots kept it.
- **Fix.** Snapshots empty the sample tables before their unused bytes are erased. `sqlite_stat1` has no values and stays.
- **Cost.** A joined site plans queries without samples until it runs ANALYZE.
- **Tests.** `repro/depots/snapshot_has_deleted_statistics.py`.
