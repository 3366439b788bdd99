# A snapshot omits dropped values from the list

- **Found by:** the process checker.
- **Symptom:** A site that loads a snapshot does not list values that the depot applied before their column was dropped.
- **Cause:** The drop removed them from the depot's tables, and so from the snapshot.
- **Given up:** Two histories that differ only in such a value give snapshots with equal rows, and a join has no other source. The depot's archive of the migration keeps the value.
- **Test:** `repro/limits/snapshot_omits_dropped_values.py` fails.
