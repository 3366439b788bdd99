# `duplicate_rows` was unlisted if a set reused deleted keys

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** The table had both sets of rows, and neither site listed that.
- **Cause:** The fix of conf44 ignored every INSERT of a stored key, even after a DELETE in the same batch.
- **Fix:** An INSERT counts if a DELETE of its row precedes it.
- **Cost:** A site that saves an existing row by DELETE and INSERT counts as adding one, as in 0.2.0.
- **Test:** `ConflictTest`, `repro/history/reinserted_key_hides_duplicate_rows.py`.
