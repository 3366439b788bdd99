# A table that was refilled in steps got other keys than in SQLite

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** References broke after a refill with an explicit first key, or in a second file. An AUTOINCREMENT table reused other sites' keys.
- **Cause.** Deleted keys were released only by a key that the same file assigned in the empty table. Merges do not advance the counter.
- **Fix.** A DELETE without a condition releases them, and so does an earlier migration that left the table empty. The script's copy of a
  declared AUTOINCREMENT counter is raised to the largest key of the rows and tombstones.
  In a table that an earlier release created, the keyword counts as declared if headquarters has a counter for it.
- **Open.** Without that counter, the added keyword has the same text as a declared one, and the two need different keys.
  A key whose tombstone is collected before a migration records the counter is no longer known. `migrate` reports neither case.
- **Failed attempt.** Counting every such keyword as declared gave adopted lookup tables other keys than SQLite, as in pub24.
- **Cost.** One scan of the row clocks above the largest row of each written AUTOINCREMENT table; not measured.
- **Tests.** `MigrationKeyTest`, `repro/schema/reseed_in_steps_gets_other_keys.py`, `repro/schema/reseed_ignores_merged_counter.py`,
  `repro/schema/old_table_reseed_ignores_merged_counter.py`. The open part: `repro/schema/old_table_without_counter_reuses_keys.py`.
