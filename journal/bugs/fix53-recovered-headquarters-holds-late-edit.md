# A recovered headquarters holds a late edit forever

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** The only depot is recovered from a laptop 13 days after a corrected migration. A laptop on the old version then saves an edit. Headquarters holds it as `history`, `recover` refuses its author's snapshot, the author never migrates, and the other laptops' syncs exit with 1.
- **Cause.** The recovered horizon has passed the migration. The author awaits a correction before it migrates, and a snapshot of the old version cannot be merged into such a site.
- **Fix.** None. The attempt made `recover` migrate the extracted snapshot to the site's version with `SnapshotStager`. The edit then merged and was corrected. But the correction is dated at the migration, before the horizon, so headquarters held its own batch as `history`, and no site has merged that one. The author migrated without the corrected row, and the other laptop still failed. It was not kept. A fix must also order a correction without the collected timestamps.
- **Cost.** The edit stays on its author and in the quarantine.
- **Tests.** `corrections/recovered_headquarters_holds_late_edit.py`, as an expected failure.
