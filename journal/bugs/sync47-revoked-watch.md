# sync47: `sync --watch` ran on after a revocation

- **Found by:** an independent, model-run test of depots.
- **Symptom:** It logged that the sync is retried, although it never can succeed.
- **Cause:** It treated every failure alike.
- **Fix:** It exits with code 1, as `serve` does.
- **Test:** `repro/operations/revoked_watch_keeps_running.py`.
