# file68: the export of a REPLACE failed

- **Found by:** an independent, model-run test of `export`.
- **Symptom:** The script violated a UNIQUE constraint.
- **Cause:** The outbox has the DELETE of the replaced row after the write.
- **Fix:** Such DELETEs are written before the write.
- **Tests:** `EditExporterTest`; `repro/operations/export_reorders_replace.py`.
