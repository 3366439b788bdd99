# `sync` and `serve` corrected the same late edits at once (sync71)

- **Found by** [a model-run fault check](../fault-check-speed.md), once and without a stack trace.
- **Symptom.** `sync` at headquarters ended with `internal failure: java.util.NoSuchElementException`. The script gives that on 0.4.0, and "another process has changed the
  shadow replica". Before this fix, 0.5.0 failed with "tableId=2 is unknown".
- **Cause.** Both commands run the `Corrector`, which reads the queued parts outside a transaction. The first commit deletes them, and a new part can get the same id.
  The restore in the original run only supplied many parts. Searching the sync module for the exception had failed, because `LateEditQueue.readPart` throws it.
- **Fix.** `CorrectionLock` lets one process correct at a time.
- **Cost.** `sync` at headquarters waits for a correction that `serve` is running, also while that process is paused.
- **Test.** `corrections/sync_beside_serve_fails_correction.py`. Without the fix it is a race, which failed in the one run on each release.
