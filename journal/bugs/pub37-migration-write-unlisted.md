# Nobody listed a migration's lost writes

- **Found by:** an independent, model-run review of the fixes to migrations.
- **Symptom:** Headquarters listed nothing when a late edit overwrote a migration's write.
- **Cause:** Those writes have a site id of their own, and a site examined only writes with its id.
- **Fix:** Headquarters examines both.
- **Cost:** Headquarters runs the conflict rules on each row that a migration's data statement writes; not measured.
- **Test:** `repro/regressions/overwritten_migration_write_unlisted.py`.
