# A replay on a second site dropped the later edit

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** An earlier value stayed, and the warning called it the later one.

**Cause.** A replayed write has a new timestamp, and only its own site knows the original.

**Fix.** Another site's timestamp no longer makes a replay omit a write. The replaced value is printed.

**Cost.** [Another site's later write is replaced](export-overwrites-newer-value.md) again, as in 0.4.0.

**Tests.** `ExportReplayTest.reportsReplacedValueOfAnotherSite`; `replay_on_second_site_drops_later_edit.py`.
