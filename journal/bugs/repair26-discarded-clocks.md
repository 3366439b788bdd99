# A late edit won while a corrupt block of row clocks was absent (partly fixed)

**Found by** a model-run review of the content comparison.

**Symptom.** A device showed an earlier value until the next comparison.

**Cause.** Rows whose clocks were discarded counted as never edited.

**Fix.** A device, also a pinned one, first moves its horizon past its last write, so a late edit waits for a depot's row clocks.

**Open.** A depot keeps its horizon, because devices need its history. The horizon cannot move past unsent edits.

**Cost.** That device collects the row clocks of all tables, and needs a depot for each edit made before then. On a pinned device, such an edit of a dropped table waits for the unpin.

**Tests.** `repro/limits/late_edit_wins_without_clock_block.py`, `repro/limits/late_edit_wins_on_pinned_device.py`. `repro/limits/late_edit_wins_on_depot.py` is expected to fail.
