# jdbc30: migrations and raised pins caused no `onChange`

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A cache kept old values after a migration's UPDATE, or after `schemaVersion` applied held edits.
- **Cause:** Only the merge loop's results reached the listener.
- **Fix:** `ChangeReporter` reports from the replica itself, on every path. A migration reports every table.
- **Cost:** Listeners reload every table after each migration.
- **Tests:** `EmbeddingTest.reportsStoredKeysAndRaisedPin`; `repro/clients/listener_misses_changes.py`, `migration_skips_listener.py`.
