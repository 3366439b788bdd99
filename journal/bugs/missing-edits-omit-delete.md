# `export --missing-from` omitted half of a key change

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** A row existed under its old and its new key, or stayed without its children.

**Cause.** The export let a DELETE yield to a later UPDATE of the kept branch, unlike a merge.

**Fix.** A DELETE yields only to a later INSERT. The replay prints the later values that it removes.

**Cost.** A plain client that runs the script deletes those values without a warning. `EditExporterTest` had asserted that the row stays, against the merge rules, and now asserts its deletion.

**Tests.** `missing_edits_duplicate_moved_row.py`.
