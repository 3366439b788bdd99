# A rebuild redirected local triggers to another column

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** A rebuild copied `notes` to `legacy_notes` and kept the name `notes`. The triggers then indexed `legacy_notes`, while the full-text index read `notes`.

**Cause.** Sites run the move as ALTER TABLE RENAME, which rewrites every object.

**Fix.** `ReusedNames` finds the objects that must keep their text. Published triggers are dropped and created by steps, which also rebuild their indexes. `SiteObjects` does the same for a site's own objects.
A trigger that writes any other table is named in the plan or in `status`.

**Wrong guess.** The first version looked for the file's own RENAME in `Migration.getStatements`, which has only the steps. An inferred rename now ends with a comment, which older releases ignore.

**Tests.** `ReusedNameTest`, `rebuild_redirects_search_triggers.py`.
