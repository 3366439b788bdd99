# A later file computed a renamed key again (corr74, partly open)

**Found by** a model-run review of the fixes of [computed keys](computed-key-orphans-late-reference.md).

**Symptom.** A file filled `technician` under `min(id)`, and a later one filled a reference with that expression. After a late edit, references were orphans or named another technician, unlisted.

**Cause.** The first file's correction renames keys, and the later file's run did not know the renaming.

**Fix.** Each shadow replica stores its renaming, and a run with new edits copies those of earlier versions. `EarlierRenamings` renames the references of a computed foreign key if one of them names no row.

**Undone.** It also renamed them if the file read nothing that can hold a stored key. An independent, model-run test then saw a literal key renamed to another technician, unlisted,
and a second filled column disabled that rule.

**Rejected.** Forbidding the renaming once a later file fills a reference lists the edits under a correct lookup too, and a restored headquarters would change published keys. Failing the later run lists edits that can be corrected, and misses a reference to the wrong row.

**What remains.** A file whose computed keys all belong to other rows looks like a lookup or a literal. Telling them apart needs a second execution on the natural keys of all earlier files, which was not tried.

**Cost.** A run reads the earlier shadow replicas, and scans each such column while a renaming exists; not measured.

**Tests.** `PublishedKeyTest.referenceOfLaterFileNamesRenamedRow`, and the expected failures beside it; `later_file_literal_key_is_renamed.py`, and the expected failure `second_reference_disables_key_renaming.py`.
