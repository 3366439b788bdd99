# Restoring headquarters after a key change emptied the table

- **Found by** an independent, model-run test of migrations.
- **Symptom.** Headquarters lost its disk after `migrate` and before `serve` sent the refill. Every site showed an empty table.
- **Cause.** The signed migration dropped the old table, but the new rows were only in headquarters' outbox.
- **Fix.** The dry run encodes the rows as batches with final timestamps, and the migration names their blocks by hash. The blocks are control records, which a voter stores before it gets the ballot. Every site merges them in the migration's transaction. Their author is a reserved site id, because collection infers from an author's greatest applied clock that its earlier writes are applied, which headquarters' own batches would falsify.
- **Rejected:** sending the rows through the log and making the migration wait. `migrate` would have had to push to a quorum, and once the log was truncated, a site would have had to migrate and load a snapshot in one commit.
- **Cost.** Protocol, migration, `data.db` and `control.db` version 3. Every site downloads the compressed rows and keeps them for good, also those of an interrupted publication. The merge holds the write lock: 12 s for 1.5 million rows (330 MB) on an overloaded machine.
- **Tests.** `MigrationRowsTest`, `repro/schema/restore_empties_rekeyed_table.py`, and the simulator's `VersionRows` after every commit.
