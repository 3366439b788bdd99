# A laptop listed its recovered edits as conflicts

- **Found by:** an independent, model-run test of the fixes to `recover`.
- **Symptom:** After `recover` had merged a laptop's unsent edits, the laptop listed those that it had overwritten itself.
- **Cause:** A copy sealed the edits. The laptop folded them into later ones, which therefore did not name them.
- **Fix:** `FoldedEdits` also reads the site's own batches. If the copy changed the timestamps, the laptop records their range.
- **Cost:** See conf24.
- **Test:** `ConflictTest.omitsWriteThatAnotherCopyFolded`, `repro/operations/recover_lists_own_overwrite.py`.
