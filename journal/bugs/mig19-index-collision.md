# A site's own index blocked a migration

- **Found by:** an independent, model-run test of sites that are many versions behind.
- **Symptom:** `CREATE INDEX` failed on a laptop that had an index of that name, if a later version dropped it.
- **Cause:** the site compared its indexes only with the last pending version.
- **Fix:** it compares them with the steps, inside the migration's transaction.
- **Cost:** none measured.
- **Tests:** `repro/schema/index_collision_versions_behind.py`.
