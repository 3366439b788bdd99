# A replaced file holds the site's own edits while headquarters is down (open)

- **Found by** an independent, model-run test of [an attempt at bak1](bak1-new-fleet-omits-uncorrected-edits.md).
- **Symptom.** A laptop pushed a late edit and further edits, lost `data.db`, and loaded a depot's snapshot. It showed none of them until headquarters returned, and `sync` exited with 0.
- **Cause,** from reading. The depot holds the late batch until its correction, and that author's later batches behind it. The snapshot has them as held, and is already on the new version.
- **Not fixed.** No fix has been tried.
- **Test.** `corrections/replaced_file_holds_own_late_edit.py`, as an expected failure.
