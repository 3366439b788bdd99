# A second REPLACE hid a lost DELETE

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** A deleted row returned unlisted if another site saved it twice.
- **Cause:** Only the latest INSERT was examined, and it names the first.
- **Fix:** The earliest INSERT after the DELETE decides, in any order of arrival. While that is missing, the DELETE is `undetermined`.
- **Cost:** None measured.
- **Test:** `ConflictTest`, `repro/history/lost_delete_unlisted.py`.
