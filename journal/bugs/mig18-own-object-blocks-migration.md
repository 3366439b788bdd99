# A site's own object blocked a migration

- **Found by:** the project's own review.
- **Symptom:** a site stayed on its version if its table had a new name of the migration, or its index, view or trigger used a dropped column.
- **Cause:** the steps ran unchanged beside those objects.
- **Fix:** the table becomes `local_<name>`. An object that SQLite blames is removed, and the migration runs again. `status` reports both from `local_removed_object`.
- **Cost:** one more attempt for each blamed object. A `local_*` table of the same name still blocks the site: renaming it would hide the application's rows.
- **Attempt:** `SiteObjects` renamed such a `local_*` table too. The site migrated, but the application's query on its drafts then returned no rows and no error. The change was dropped: the blocked site keeps its rows, syncs and reports the cause.
- **Tests:** `ReplicaSchemaTest`, `repro/limits/own_table_blocks_migration.py`. `repro/limits/own_local_table_blocks_migration.py` fails.
