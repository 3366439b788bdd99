# file72: a salvage reset a local table's AUTOINCREMENT counter

- **Found by:** an independent, model-run test of the fix for file43. No release had the bug.
- **Symptom:** A table that needs an application's collation or function assigned deleted keys again.
- **Cause:** The copy of its stored records drops the table first, which deletes its row of `sqlite_sequence`.
- **Fix:** The same transaction restores the counter.
- **Test:** `LocalTableSalvageTest`, `repro/operations/salvage_resets_collated_table_counter.py`.
