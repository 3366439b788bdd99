# A table that was refilled in steps got other keys than in SQLite

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** References broke after a refill with an explicit first key, or in a second file.
- **Cause.** Deleted keys were released only by a key that the same file assigned in the empty table.
- **Fix.** A DELETE without a condition releases them, and so does an earlier migration that left the table empty. Open: a
  declared AUTOINCREMENT counter at headquarters lacks other sites' keys. Raising it would also affect the tables of earlier
  releases, whose added keyword looks the same, and would break their refills.
- **Cost.** None.
- **Tests.** `MigrationKeyTest`, `repro/schema/reseed_in_steps_gets_other_keys.py`. The open part:
  `repro/schema/reseed_ignores_merged_counter.py`.
