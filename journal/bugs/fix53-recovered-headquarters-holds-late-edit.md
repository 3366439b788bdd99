# A recovered headquarters holds a late edit forever (fix53, partly open)

- **Found by** an independent, model-run test of the recovery fixes.
- **Symptom.** The only depot is recovered from a laptop 13 days after a corrected migration. A laptop on the old version then saves an edit. Headquarters holds it as `history`, `recover` refuses its author's snapshot, the author never migrates, and the other laptops' syncs exit with 1.
- **Cause.** The recovered horizon has passed the migration. The author awaits a correction before it migrates, and a snapshot of the old version cannot be merged into such a site.
- **What failed.** Migrating the snapshot and merging it applied the edit. But the correction is dated at the migration, before the horizon, so every site held it, headquarters too.
- **Fix.** The author has kept the timestamps since before the migration, and the log has the later edits. So `recover` rebuilds headquarters from that snapshot with `RebuildPipeline`, which lowers its horizon, and the edit is corrected.
  A subscribed author's snapshot is migrated and merged instead. The only depot then sends no correction that its horizon excludes: it closes the shadow, and lists and confirms the edit.
  The first version listed the corrected edit too, because the staged copy had merged newer edits and closed a shadow of its own. It now has none.
- **What remains.** The snapshot cannot be advanced if headquarters' log lacks edits that the author lacks too, as after the loss of `log.db` or an absence beyond the retention. `recover` then refuses it and changes nothing.
  By reading, the same holds if the author has itself collected timestamps from after the migration.
- **Cost.** All rows of headquarters then come from that laptop's snapshot and the log. Not measured.
- **Tests.** `corrections/recovered_headquarters_holds_late_edit.py` and `recovered_headquarters_holds_subscribed_edit.py`. `recovered_headquarters_lacks_log.py` is an expected failure.
