# `restore` ran out of memory

- **Found by:** an independent, model-run test of restores.
- **Symptom:** `restore` failed if the backup had an unsent edit and the replaced file had edits of 200,000 wide rows.
- **Cause:** It held a decoded clock of every edited row of a table.
- **Fix:** It processes 500 rows at a time. Only the keys of the whole table stay in memory.
- **Cost:** None measured.
- **Test:** `repro/history/restore_of_many_edits_exhausts_heap.py`.
