# A row that 0.4.0 merged under a shared key was unlisted (upg72)

**Found by** a model-run review of the fix of [duplicate keys](duplicate-key-merges-late-rows.md).

**Symptom.** Release 0.4.0 had corrected a late row whose key another row of the result has. Sites showed one of them, and nothing was listed.

**Cause.** The shadow replica had accepted the edit, so no later run rejected it.

**Fix.** After the upgrade, each file with corrections runs once. `CauseFinder` lists the late edits that raise the number of rows of a key. A table cannot show both rows.

**Cost.** One run for each open shadow replica with corrections; not measured.

**Test.** `tests/system/upgrade/previous_duplicate_key_hides_row.py`.
