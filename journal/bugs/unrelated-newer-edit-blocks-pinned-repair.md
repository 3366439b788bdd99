# An unrelated newer edit blocked a pinned site's repair

**Found by** an independent, model-run test of the fixes of `repair`, before their release.

**Symptom.** `repair` refused to restore a value that a site with the same pin had updated.

**Cause.** One flag said whether any site had written above the pin.

**Fix.** `repair` refuses only if the author of the later write has a batch above the pin. For a migration's write, any such batch counts.

**Cost.** None.

**Tests.** `unrelated_newer_edit_blocks_pinned_repair.py`.
