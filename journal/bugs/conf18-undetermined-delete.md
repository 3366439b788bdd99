# A DELETE was never `undetermined`

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** A DELETE that was delivered after three weeks lost unlisted.
- **Cause:** An unknown reception counted as received.
- **Fix:** It gives `undetermined`, as for other writes.
- **Cost:** None measured.
- **Test:** `repro/history/undetermined_delete_unlisted.py`.
