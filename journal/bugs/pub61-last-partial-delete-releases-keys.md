# A migration's conditional DELETE of the last row released all deleted keys

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** The next migration reused a key, and a late DELETE removed the new row.
- **Cause.** The order of tombstones decided whether a migration had emptied the table.
- **Fix.** Keys are released in an empty table only if the catalog has [the mark of reused
  keys](pub49-pinned-site-edits-renumbered-row.md), which an unconditional DELETE sets. A mark from an earlier reseeding counts
  too.
- **Cost.** None.
- **Tests.** `repro/regressions/last_partial_delete_releases_keys.py`.
