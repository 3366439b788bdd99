# A restored laptop listed edits that it had replaced itself

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The fleet's only writer listed conflicts after a restore.
- **Cause:** The original had folded the backup's unsealed edits into later ones, which therefore do not name them.
- **Fix:** `RestoredEdits` records the time of the backup's last unsealed edit and of the restore. A write of the same site between the two has seen those edits.
- **Cost:** None measured.
- **Test:** `repro/operations/restore_lists_false_conflicts.py`.
