# A late edit changed the row that had got its key

**Found by** an independent, model-run test of the faults that the manual admits.

**Symptom.** After `UPDATE job SET id = id - 1`, an offline price of the dairy's job landed on the bakery's job on every site. It was listed, but both rows stayed wrong.

**Cause.** A file that changes keys with an UPDATE is not corrected, so a late edit merges by its old key. The rule that a migration reuses no key covered only the keys that SQLite assigns.

**Fix.** `KeyUpdateGuard` fails the dry run if an UPDATE gives a row the key of a row or tombstone of the previous version. The error names a copy into a new table, which is corrected, and `PRAGMA syncline_keys = 'REUSE ON table'`.
Two options were not built. Refusing every key UPDATE also refuses `id + 1000`, whose late edits reach no row and are listed. Listing the edit without merging it diverges, because sites merge it before they migrate.

**Cost.** One lookup in the dry run for each changed key. A file that moves a row away and back to its own key needs the pragma too.

**Tests.** `tests/system/corrections/late_edit_changes_renumbered_row.py`, `UncorrectedFileTest`.
