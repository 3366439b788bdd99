# An export right after a restore repeated delivered edits

- **Found by** an independent, model-run test of the fixes to restores.
- **Symptom.** Its script reverted newer values.
- **Cause.** The fix of file71 took every batch that the restored file lacked for lost, although the site had not caught up.
- **Fix.** Confirmed batches are added only once the site has rejected the deferred edits.
- **Cost.** None.
- **Tests.** `repro/operations/deferred_export_repeats_delivered_edits.py`.
