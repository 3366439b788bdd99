# A key change dropped a site's own triggers

- **Found by:** an independent, model-run test of local objects.
- **Symptom:** after a table became STRICT, its rows no longer reached a laptop's full-text index.
- **Cause:** a key change drops the table and creates another.
- **Fix:** `SiteObjects` creates the site's triggers and indexes again after the rows are merged, and rebuilds the table's external-content indexes. It keeps the SQL of an object that no longer compiles in `local_removed_object`, which `status` reports.
- **Cost:** the full-text rebuild holds the write lock; not measured.
- **Tests:** `LocalObjectMigrationTest`, `repro/sizes/key_change_drops_local_triggers.py`.
