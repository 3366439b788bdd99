# An export right after a restore omitted edits

- **Found by** an independent, model-run test of the fixes to restores.
- **Symptom.** The script lacked the edits that only the lost log of headquarters had confirmed.
- **Cause.** The fix of [file73](file73-export-repeats-delivered-edits.md) omitted every confirmed batch until the site had rejected the edits.
- **Fix.** The export includes batches with the site's own receipt, unless enough depots are known to hold them. It omits their writes that another site has superseded in the replaced file.
- **Cost.** It can repeat a delivered write. Like any exported write, that overwrites a newer one which the replaced file lacks.
- **Tests.** `repro/operations/immediate_export_omits_lost_edits.py`, `DeferredEditsTest`, which again exports right after the restore.
