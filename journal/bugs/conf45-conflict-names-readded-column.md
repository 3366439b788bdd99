# A conflict on a dropped column named a later one

- **Found by:** an independent, model-run test of sync under load.
- **Symptom:** The entry had the name of an unrelated live column.
- **Cause:** That of conf43.
- **Fix:** That of conf43.
- **Cost:** None.
- **Test:** `ConflictTest`, `repro/history/conflict_names_readded_column.py`.
