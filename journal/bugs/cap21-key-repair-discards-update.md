# Repairing a converted key discards an offline UPDATE

- **Found by** an independent, model-run test of the fixes for clients.
- **Symptom.** A laptop's unsent UPDATE of the row 1002 is lost when the row's author repairs its key to '1002'.
- **Cause.** The repair is a DELETE and an INSERT. The author cannot know of the unsent UPDATE, which names the deleted key.
- **Failed attempt.** Omitting the DELETE keeps the UPDATE, but each repair then leaves both rows, also without an offline edit:
  `repro/clients/upgrade_strands_untyped_insert.py` failed. Discarded. A merge cannot redirect the UPDATE by its key, since 1002 and '1002' are distinct valid keys.
- **Outcome.** The updating laptop's `syncline_conflicts` lists the value as `deleted`, so it can be entered again.
- **Tests.** `repro/clients/converted_insert_discards_offline_update.py` is expected to fail.

The later outcome is in [Copies of a site](../copies-of-a-site.md).
