# A partial index on round() stopped merges

- **Found by:** an independent, model-run test of the schema rules.
- **Symptom:** every `sync` failed with SQLITE_CORRUPT_INDEX after another site deleted a row that a 3.40 client had written. No release had this.
- **Cause:** the bundled SQLite deleted an entry that 3.40 had never written, and since the fix of rule1 nothing rebuilt the index.
- **Fix:** if the schema has a version-dependent partial index, merges and transforms ignore a missing entry.
  A comparison rebuilds such an index only if it has an entry that matches no row.
- **Cost:** in those schemas a missing entry of another index is found by the comparison, not by the merge. An entry without a row stays until the next comparison.
- **Tests:** `repro/schema/exempt_index_blocks_sync.py`.
