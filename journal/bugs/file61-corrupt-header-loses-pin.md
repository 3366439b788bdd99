# file61: corrupt header loses pin

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** Replacing a `data.db` whose first page is destroyed silently removes the pin, although the file `pin` is intact.
- **Cause:** The replacement of a corrupt file read the pin only from that file.
- **Fix:** The replacement of a corrupt `data.db` applies the file `pin` before the salvage.
- **Cost:** None known.
- **Test:** `repro/operations/corrupt_header_loses_pin.py`.
