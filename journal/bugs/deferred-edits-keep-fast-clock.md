# An edit that a restore had deferred kept a refused clock's advantage

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** A fast tablet edited, was restored, refused and corrected. Its edit was not restamped, and beat a later one.
- **Cause.** The refusal was stored in the restored file, whose next passed check removed it. The replaced file was sealed with its own readings alone.
- **Fix.** The restored file continues the replaced file's readings. Its first passed check writes them to `replaced-N/clock-check`, which dates the edits at the transfer. The restamping is listed on the site. Writing to the replaced file was rejected, because it can be corrupt or of an earlier version.
- **Cost.** One more file in `replaced-N` and in a backup.
- **Tests.** `clocks/deferred_edits_keep_fast_clock.py`.
