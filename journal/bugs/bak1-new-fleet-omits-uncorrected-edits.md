# A new fleet omits uncorrected late edits

- **Found by** an independent, model-run test of backup and restore.
- **Symptom.** Headquarters was lost without a backup. A later push had a late edit of a file that 0.4.0 had published. No list of the runbook's procedure had its value.
- **Cause.** Below feature level 5, a depot merges a late edit uncorrected, and only headquarters knows which of them it has corrected.
- **Not fixed.** Headquarters confirms nothing for such a file. A depot that listed each late edit would also list every corrected one, in every fleet.
  The runbook's procedure now has a step that finds the values in the depot's log.
- **Failed attempt.** At level 5, headquarters also confirmed the late edits of such files, and migrated sites held them until then, so the quarantine listed them. An independent, model-run test of it found that a laptop pinned to a file of 0.4.0 then held other sites' edits for as long as its pin (fcf1). `export` also wrote the held value only as a comment, so the new fleet still lacked it (fcf3). It was not merged.
- **Test.** `restore/new_fleet_omits_uncorrected_edits.py`, as an expected failure.
