# file62: a sync omitted deferred edits

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** The `sync` that received the schema version of deferred edits exited with 0, but only the next one sent them.
- **Cause:** The push looked for them only before the pull had installed the migration.
- **Fix:** If the push found edits that were not due, the round looks again after the pull. `status` warns while any remain.
- **Cost:** None without deferred edits.
- **Tests:** `DeferredEditsTest`; `repro/operations/sync_omits_deferred_edits.py`.
