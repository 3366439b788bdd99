# A snapshot listed a knowingly deleted INSERT

- **Found by** an independent, model-run test of the conflict list.
- **Symptom.** The author listed `deleted` if a third site, which lacked the INSERT, also deleted the row.
- **Cause.** The fix of [conf49](conf49-snapshot-lists-known-delete.md) kept a superseded DELETE's column times, but not the row time that stands for its other columns.
- **Fix.** The row clock keeps that time under the INSERT's pseudo-column.
- **Cost.** Such a tombstone has one more timestamp. Stored clocks do not change.
- **Tests.** `repro/history/snapshot_lists_known_delete_of_insert.py`, `ConflictTest`.
