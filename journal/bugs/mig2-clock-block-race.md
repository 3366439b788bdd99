# Saving hidden values overwrote the row clocks of another table

**Found by.** An independent, model-run test of migrations.

**Symptom.** `migrate` beside an idle `serve` gave late edits values of another table, or failed with a corrupt row
clock.

**Cause.** `HiddenValues` allocated block ids, which all tables share, in a read snapshot. Under the write lock it
validated only its own table.

**Fix.** A step computes row states in the snapshot, and builds their blocks under the write lock.

**Cost.** Each step encodes its clocks under the lock. Steps are smaller, at 8 MiB of heap.

**Tests.** `HiddenValuesTest` forces the interleaving. `repro/sizes/migrate_races_server.py`,
`repro/sizes/migrate_race_blocks_migrations.py` and `repro/faults/migration_overwrites_row_clocks.py` race real
processes.

**Damaged sites.** A headquarters that 0.2.0 had stopped this way stayed stopped: discarding one table's corrupt blocks
deleted blocks of other tables, and shared blocks have valid checksums. `ClockValidation` now checks the structure of all
runs together, also after a failed migration, and that headquarters migrated within seconds of its start
(`RowClockStoreTest`). Records that a compaction has already copied into another table's run cannot be detected.
