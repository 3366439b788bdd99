# A late edit that arrived in a snapshot was not listed

- **Found by:** an independent, model-run test of migrations.
- **Symptom:** After `recover` from a laptop, headquarters had an edit that a migration had missed, and listed no `missed_migration`.
- **Cause:** The load copied only the source's list, which on a laptop has only its own edits. Row clocks do not say on which schema version a write was made.
- **Fix:** The record of each author's applied batches keeps the first clock of its last eight schema versions. A load checks the new writes of older versions against the migrations.
- **Cost:** About 10 bytes for each author and version (computed from the encoding). Batches that the source applied under 0.2.0 have no such record, and stay unlisted.
- **Test:** `LateEditListingTest`, `repro/sizes/recovered_late_edit_not_listed.py`.
