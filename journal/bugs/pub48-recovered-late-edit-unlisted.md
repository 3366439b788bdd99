# A recovered late edit was not listed

- **Found by:** an independent, model-run test of the fixes to the conflict list.
- **Symptom:** After `recover` from a laptop, headquarters listed no `missed_migration` for a late edit over ten days old.
- **Cause:** The laptop had collected the edit's clock. The recovered value has no author, so `MissedEdits` skipped it.
- **Fix:** If the snapshot can have a lost batch that is late for a migration, headquarters lists every recovered value that the migration uses, with the author `#0`.
- **Cost:** Recovered edits that followed the migration can be listed too.
- **Test:** `repro/history/recovered_collected_late_edit_unlisted.py`.
