# A replay kept a row and deleted its children

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** A job stayed without its lines.

**Cause.** The parent's DELETE yielded to a later UPDATE, and those of the cascade did not.

**Fix.** That of [the duplicated row](replay-duplicates-moved-row.md).

**Cost.** The same.

**Tests.** `ExportReplayTest.matchesMergeOfTheSameEdits`; `replay_deletes_kept_rows_children.py`.
