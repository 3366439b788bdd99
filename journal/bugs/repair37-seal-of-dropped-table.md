# A seal failed after a client dropped the table

**Found by** `RowRecoveryPropertyTest`, seed 493.

**Symptom.** The seal failed with "no such table", so the site sent no edits.

**Cause.** `ConflictDetector` read the spelling of a conflict's key from the table.

**Fix.** It treats a table that it cannot query as one without that row.

**Cost.** Such a conflict lists the key in its normalized spelling.

**Tests.** `RowRecoveryPropertyTest` always runs that seed.
