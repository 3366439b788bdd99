# A snapshot listed a knowingly replaced INSERT

- **Found by** an independent, model-run test of the fixes to the conflict list.
- **Symptom.** The author listed `deleted` if a third site, which lacked both writes, deleted the row.
- **Cause.** The fix of conf51 ignored the INSERT that a superseded REPLACE had seen, and a seen INSERT later than the author's.
- **Fix.** The tombstone keeps the former. After a snapshot, the latter makes the entry `undetermined`.
- **Cost.** A real conflict with such a later INSERT is also `undetermined` after a snapshot.
- **Tests.** `ConflictTest`, `repro/history/snapshot_lists_known_replace_of_insert.py`.
