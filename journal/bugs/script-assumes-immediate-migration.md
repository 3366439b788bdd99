# A script assumed that one sync migrates a laptop with a late edit

**Found by.** CI.

**Symptom.** `restore_shows_version_before_rows.py` found its unsent UPDATE at version 1, in 6 of 20 concurrent runs.

**Cause.** In all six, the laptop was still [waiting for the correction](../correction-waits.md) of an edit that an earlier round
had pushed. So the UPDATE was made on version 1, and the restore rightly kept it. Other scripts may make the same assumption; a
run with delayed corrections would show them.

**Fix.** The setup waits until the laptop has migrated. The assertion is unchanged.

**Tests.** The script itself.
