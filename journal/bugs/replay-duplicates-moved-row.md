# A replayed key change duplicated its row

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** An invoice existed under its old and its new key.

**Cause.** The DELETE yielded to a later UPDATE, unlike in a merge, while the INSERT applied.

**Fix.** A DELETE loses only to a later INSERT. The later values that it removes are printed.

**Cost.** The later UPDATE is lost, as in a merge, but is in no conflict list.

**Tests.** `ExportReplayTest.matchesMergeOfTheSameEdits`; `replay_duplicates_moved_row.py`.
