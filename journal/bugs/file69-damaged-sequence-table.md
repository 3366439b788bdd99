# file69: a damaged `sqlite_sequence` cost a whole local table

- **Found by:** a code review.
- **Symptom:** A plain `data.db` that an application had created lost its AUTOINCREMENT tables in the replacement.
- **Cause:** The failed read of the counter rolled back the table's copy.
- **Fix:** The rows stay, the counter is their largest key, and the warning names it.
- **Test:** `LocalTableSalvageTest`.
