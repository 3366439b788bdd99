# A kept value failed a replay on a CHECK

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** The whole script failed, although each statement was valid for its author.

**Cause.** The replay checked the combination of kept and exported values, which a merge does not.

**Fix.** A statement that violates a CHECK runs again without it, and is reported.

**Cost.** The row is a listed violation.

**Tests.** `ExportReplayTest.matchesMergeOfTheSameEdits`; `replay_fails_on_kept_value.py`.
