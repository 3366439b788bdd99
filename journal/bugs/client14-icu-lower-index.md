# A client with ICU misses rows through an index on `lower()` (open, client14)

**Found by** an independent, model-run test of the clients.

**Symptom.** A client whose SQLite has ICU does not find a row with a non-ASCII capital letter through the index, and can insert a duplicate.

**Cause.** Its `lower()` folds all letters and that of sync only ASCII, so they compute different index entries for one row.

**Status.** No fix has been built. Masking such indexes like other version-dependent ones would end the wrong answers, but no client could then search by `lower(name)` through an index.
An index of only the ASCII rows would not serve those queries either. An option for fleets with such clients is left to try.

**Test.** `icu_client_misses_own_row.py`, an expected failure.
