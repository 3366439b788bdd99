# `restore` made delivered writes count as undelivered

- **Found by:** an independent, model-run check of recorded histories.
- **Symptom:** A knowingly replaced write was listed as `overwritten`. 0.2.0 was not affected.
- **Cause:** A copied batch got the time of the restore as its `sealed_at`.
- **Fix:** An acknowledged batch keeps its time.
- **Cost:** None measured.
- **Test:** `repro/history/restore_lists_delivered_write.py`.
