# An earlier reseeding released the keys of a table that the application emptied

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** A migration reused a key, and a late DELETE removed the new row.
- **Cause.** The mark that [pub61](pub61-last-partial-delete-releases-keys.md) tests is permanent.
- **Fix.** The table's latest tombstone must also be a migration's.
- **Cost.** [pub62](pub62-late-delete-shifts-keys.md) stays open.
- **Tests.** `repro/regressions/earlier_reseeding_releases_keys.py`, `repro/regressions/shorter_reseeding_releases_keys.py`.
