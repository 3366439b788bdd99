# An update of a missing row was listed as lost to a DELETE

- **Found by:** an independent, model-run review of the fixes to revocation.
- **Symptom:** After a revocation, a laptop's update of a row that only the revoked depot had was `deleted`, and not in the quarantine.
- **Cause:** A missing row counted as deleted, and `missing_row` was listed only while batches were held.
- **Fix:** Without a DELETE the kind is `undetermined`, and the quarantine lists the update while that entry exists.
- **Cost:** None measured.
- **Test:** `repro/regressions/own_update_of_revoked_row_unlisted.py`.
