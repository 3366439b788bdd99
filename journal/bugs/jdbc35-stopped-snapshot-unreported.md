# jdbc35: a snapshot that committed during `stopSync()` was not reported

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** The rows changed and no `onChange` followed.
- **Cause:** The result passed through futures that fail once the node stops.
- **Fix:** `ChangeReporter` reports on the committing thread. If a merge fails and `data_version` has changed, it reports every table.
- **Cost:** A failed merge can cause a needless reload.
- **Tests:** `repro/clients/stopped_snapshot_skips_listener.py`.
