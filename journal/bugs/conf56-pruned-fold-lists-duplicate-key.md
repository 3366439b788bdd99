# A clone lists its own INSERT as `duplicate_key`

- **Found by** the project's simulator, with seed 400852.
- **Symptom.** A site was copied with an unsent INSERT. One copy updated the row and synced. When the other copy's INSERT arrived, the first
  listed a conflict. The rows are correct.
- **Cause.** Only the first copy's batch records that it folded the INSERT into the UPDATE. That batch had been pruned, which by default takes 30 days.
- **Rejected attempt.** `ConflictRules` treated a write as known if it had the time of the INSERT in the row's clock. That removed the false entry,
  but also a true one, in `CollectedConflictTest.listsConcurrentCloneInsertAfterPruning`: a clock restored from a depot has the later of two
  concurrent INSERTs. An unlisted loss is worse than a false entry.
- **Tests.** `CollectedConflictTest.omitsCloneInsertThatAPrunedBatchFolded` is expected to fail.

The later outcome is in [Copies of a site](../copies-of-a-site.md).
