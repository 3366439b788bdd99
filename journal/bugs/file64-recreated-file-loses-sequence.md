# file64: recreated file loses sequence

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** Replacing a recreated `data.db` resets the AUTOINCREMENT counters of its local tables, so ids are reused.
- **Cause:** `PlainDatabaseTransfer` did not copy `sqlite_sequence`.
- **Fix:** The replacement of a recreated `data.db` keeps AUTOINCREMENT counters.
- **Cost:** None known.
- **Test:** `repro/operations/recreated_file_loses_sequence.py`.
