# A site that keeps writing never migrates (partly open)

**Found by** an independent, model-run test of [the waits for corrections](../correction-waits.md), which had caused it.

**Symptom.** An application saved every 0.1 s to a column that the file neither reads nor writes. The laptop stayed on its version, and held all edits of the new one.

**Cause.** Every edit of a table that the file uses restarted the wait.

**Fix.** An UPDATE counts only if the file uses its column or its row, by the rule that lists the late edits of an uncorrected file.

**Wrong guess.** That alone did not fix the script. The planner recorded every column of the source for `INSERT … SELECT DISTINCT`. It now records the selected
columns, unless the target can continue the source.

**Open.** A site that inserts, deletes or writes used columns faster than headquarters corrects still waits, for up to 90 days. Migrating would hide its latest edits.
Ending the wait needs provisional results on the site, or blocking its writes for one correction. Neither was tried.

**Tests.** `tests/system/corrections/editing_laptop_never_migrates.py`; `UncorrectedEditHistoryTest`, where the open part is an expected failure.
