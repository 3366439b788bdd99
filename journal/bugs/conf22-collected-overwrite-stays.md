# The order of arrival decided whether a write was listed

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** A knowingly replaced write stayed listed if a later, unaware write arrived first.
- **Cause:** An earlier successor whose author had collected the clock could not remove an entry.
- **Fix:** It makes the entry `tracked`, unless the write had lost to an earlier DELETE.
- **Cost:** None measured.
- **Test:** `CollectedConflictTest`, `repro/history/collected_overwrite_stays_listed.py`.
