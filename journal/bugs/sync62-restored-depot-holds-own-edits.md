# Restored depot holds own edits

- **Found by** an independent, model-run final check, with `run_load.py`, seed 9002, 120 seconds, with the added faults `restore_depot,empty_depot,file_depot,file_device,live_restore`.
- **Symptom.** A depot that was restored twice kept two of its own edits held as `missing_row`, although all rows converged. This was seen once, and has no test.
- **Cause.** Not confirmed.
- **Fix.** None was tried.
- **Cost.** None.
- **Tests.** None; that run is not deterministic.

The later outcome is in [Copies of a site](../copies-of-a-site.md).
