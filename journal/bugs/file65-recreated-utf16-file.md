# file65: recreated utf16 file

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** Replacing a recreated UTF-16 `data.db` corrupts the text of its local tables, and reports them as kept.
- **Cause:** `ReadableRows` copied UTF-16 bytes as UTF-8.
- **Fix:** The replacement of a recreated UTF-16 `data.db` converts its text.
- **Cost:** None known.
- **Test:** `repro/operations/recreated_utf16_file_corrupts_text.py`.
