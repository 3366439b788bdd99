# A backup's unsent write changed the conflict list

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** A later edit removed its entry, or it was listed as `overwritten` although the site had replaced it itself.
- **Cause:** The first is conf46. In the second, the write was sealed again after the copied batch that had folded it, and the row clock no longer had its successor.
- **Fix:** The seal looks for that successor in the retained batch.
- **Cost:** That seal decodes up to 16 MiB of retained rows per table. Beyond that, or without the batch, the entry is still listed.
- **Test:** `RestoredConflictTest`, `repro/history/restored_unsent_write_changes_conflicts.py`, also with `--replaced`.
