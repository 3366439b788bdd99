# A rebuild hid that keys had been renumbered

- **Found by** an independent, model-run test of the fixes to the driver and to publishing.
- **Symptom.** A pinned site applied a newer edit to another row.
- **Cause.** The copy did not inherit the mark of [pub49](pub49-pinned-site-edits-renumbered-row.md), and a refill in the next
  file set none.
- **Fix.** The copy inherits it, and emptying a table sets it. A REPLACE, or a partial DELETE whose keys a later file inserts,
  still counts as the same row, as for an application's edits.
- **Cost.** Sites below such a version hold more edits.
- **Tests.** `repro/regressions/rebuild_forgets_key_reuse.py`.
