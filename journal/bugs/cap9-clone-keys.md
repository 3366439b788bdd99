# Restored or cloned laptops can assign one key twice

**Found by** the project's own design review.

**Symptom.** Two rows merge into one, and `syncline_conflicts` lists it.

**Cause.** Two offline copies of one file have equal state, and a trigger can read nothing else but the time and `random()`. They
can only choose different keys by chance. Even known copies overlapped: `restore` skipped at most 2^34 keys, less than one random
step of the original, and discarded the counters of the file that it replaced. A second `join` skipped nothing.

**Fix.** Partial. A restore over a site and the replacement of a corrupt file continue above the replaced file's counters. Other
known copies skip 2^41 to 2^42 keys in the first zone, and that now includes a `join` or download whose snapshot has the site's edits.

For copies that Syncline has not seen, these options were calculated, not built. A site owns about 2^39 keys below 2^53. Even a step over all of them,
which would exhaust the table at once, leaves two statements of 4,000 rows overlapping once in 70 million times. Renumbering at
the first sync would change keys that the application has already stored in undeclared references and outside the database. The
random skips are in [assigned keys](../assigned-keys.md).

**Cost.** A known copy uses up to 1/64 of the first zone for each skip, on average as much as 48 separate inserts.

**Tests.** `BackupTest`; `repro/operations/known_copy_repeats_keys.py`. `repro/limits/clones_assign_same_key.py` still fails.

The later outcome is in [Copies of a site](../copies-of-a-site.md).
