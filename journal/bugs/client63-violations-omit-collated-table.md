# `violations` omitted a local WITHOUT ROWID table with the application's collation (client63)

**Found by** an independent, model-run test of the client fixes.

**Symptom.** Its orphans were not listed. If it was the parent of another local table, `violations` failed with "no query solution".

**Cause.** SQLite cannot scan such a table without the collation.

**Fix.** The query runs on a second, read-only connection with a stub of the collation, as the replacement of a corrupt file does.

**Cost.** One connection for each such query. A parent's key is compared as BINARY, so a child that only the application's collation finds equal is listed.

**Test.** `violations_omit_collated_local_table.py`.
