# file71: the advised export omitted deferred edits

- **Found by:** an independent, model-run test of restores.
- **Symptom:** The export of `replaced-N` lacked every edit that headquarters had saved while it served, and exited with 0.
- **Cause:** It skipped batches with a receipt, although the restore had lost the log that gave the receipt.
- **Fix:** The export of a directory with deferred edits starts at the first batch that the restored site lacks. It is refused if the directory has been moved out of its site.
- **Test:** `DeferredEditsTest`, `repro/operations/advised_export_omits_deferred_edits.py`.
