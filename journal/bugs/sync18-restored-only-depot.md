# A restored only depot needed `recover`

- **Found by:** a review of the manual's limits.
- **Symptom:** `sync` exited with 1 until an operator ran `recover`, even after every author had pushed its edits again.
- **Cause:** the device's vector kept the entries of the depot's lost stream, which no log could relay.
- **Fix (part):** after a round has reported the loss, `UnloggedEntries` checks a fresh snapshot, at most daily. If batch hashes prove that it has
  every edit but the device's retained batches, the device rebuilds from it, which removes those entries.
- **Cost:** one snapshot download per device and day while the loss is reported.
- **Still open:** edits that their author no longer has as batches: the depot's own, and those older than 30 days. The report also stays on a
  device that is pinned below the snapshot, or whose last batch of some author is no longer among the 64 that the depot remembers.
- **Failed attempt:** the device recorded the depot's lost cells as its own edits, which P8 permits. The depot regained them, but with new
  timestamps: the lost value overwrote another device's later edit, against P2. The original timestamps name another site, which a device must not write as.
- **Tests:** `ReplacedFileTest`, `repro/limits/restored_only_depot_regains_device_edit.py`. The open part: `restored_only_depot_needs_recover.py`.
