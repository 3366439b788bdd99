# Sites showed a migration without its rows

- **Found by** an independent, model-run test of migrations.
- **Symptom.** A table with a new key was empty during `sync`, or until headquarters served again.
- **Cause.** The migration committed when its record arrived, and the rows followed as ordinary edits.
- **Fix.** [The rows are part of the migration](pub2-restore-empties-table.md). A site that lacks a block keeps its version and says so. One case is not atomic: a site whose horizon has passed the publication holds the edits of existing tables until it has fetched their clocks, normally in the same round.
- **Cost.** See that entry.
- **Tests.** `MigrationRowsTest`, `repro/schema/migration_without_its_rows.py` and `repro/sizes/rekeyed_table_empty_during_sync.py`.
