# `recover` dates lost edits too late (partly open)

**Found by** a model-run review of collection.

**Symptom.** A recovered edit beat one that was made a day later.

**Cause.** Its timestamp was collected on the only site that still had the edit, so `recover` used that site's horizon.

**Fix.** `recover` uses the time of the last lost batch if that is earlier. Below that bound, and after `--release` without row clocks,
the order cannot be decided: no file has the timestamp. A lost edit of day 0 and one of day 1.5 leave the same rows and batch bounds if one batch spans both days.
The first must lose to an edit of day 1, and the second must win.
`recover` therefore warns with the number of such rows and the time that they got, and the help of `--release` states its effect.

**Cost.** None.

**Tests.** `repro/limits/recover_redates_lost_edit.py`. `repro/limits/recover_redates_among_lost_edits.py` is expected to fail.
