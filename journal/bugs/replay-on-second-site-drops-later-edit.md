# A replay on a second site dropped the later edit

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** An earlier value stayed, and the warning called it the later one.

**Cause.** A replayed write has a new timestamp, and only its own site knows the original.

**Fix.** At first no timestamp of another site made a replay omit a write, which [replaced later values](export-overwrites-newer-value.md) again. Now that holds only for the marked timestamp of a replay.

**Cost.** None.

**Tests.** `ExportReplayTest.keepsLaterValuesOfAnotherSiteAfterItsReplay`; `replay_on_second_site_drops_later_edit.py`.
