# A fleet that was created from a depot lacked its held edits (rest80)

**Found by** an independent, model-run test of restores and the runbook.

**Symptom.** Headquarters was lost without a backup. The runbook's new fleet lacked the late edits that the depot held for a correction, and no step said so.

**Cause.** The procedure is older than the `correction` hold.

**Fix.** The procedure's first command, `fleet --not-synced-since`, warns of the depot's held edits, and a new step exports and repeats them. Applying them uncorrected was rejected, because that shows values that nobody wrote.

**Cost.** The operator adapts each statement of an older schema by hand, since only the lost headquarters could correct it.

**Tests.** `restore/new_fleet_omits_held_edits.py`.
