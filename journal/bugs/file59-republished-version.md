# file59: a republished migration stranded deferred edits

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** A restored headquarters never sent its deferred edits after the lost migration was published again from the same file.
- **Cause:** They waited for the lost migration's hash, which covers its creation time.
- **Fix:** They are due once the version is known. If the steps and catalogs of both chains are equal, their batches get the new hash. They stay in `replaced-N` if the chains differ, or if they write a table of the residual statements, whose second run is later than they are and can assign other keys. A warning then advises `export` until the marker is deleted.
- **Cost:** The marker has a third field. Each status lists the site's directory.
- **Tests:** `DeferredEditsTest`; `repro/operations/republished_version_strands_edits.py`.
