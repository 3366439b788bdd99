# Recovery with unsent edits

Found by an independent, model-run test of the operator's tools. A fleet's only depot could not be recovered once each laptop had
an unsent edit.

**Cause.** `snapshot` refused such a laptop, and no depot could take the edit.

**Fix.** While no depot is reachable, `snapshot` seals a copy. Only `recover` accepts that file, and refuses it if the laptop's
wall time in it is ahead of the depot's. A clock error smaller than the file's age passes that check.
So if a refusal or the uptime shows an error, the copy gives the edits their earliest possible times.
The laptop's own seal is never earlier, and supersedes them; `RestoredEdits` keeps that out of its conflict list. Until then they lose to concurrent writes.
An error since a reboot [stays undetected](file57-recover-backdated-edits.md): `repro/limits/recover_misses_boot_error.py`, an expected failure.
No fix exists: a correct laptop writes the same file later, and refusing every rebooted laptop's file would stop ordinary recovery.
So `snapshot` prints the clock's time and stores a sample. After a correction, a second snapshot has the right times.

**Tests.** `repro/operations/corrupt_only_depot_unsent_edits.py`, `repro/limits/recover_misses_clock_error.py`, `repro/limits/recover_after_clock_correction.py`.
