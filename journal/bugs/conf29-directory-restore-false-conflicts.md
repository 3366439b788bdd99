# A file-level restore listed false conflicts

- **Found by:** an independent, model-run test of the fixes to the conflict list.
- **Symptom:** A laptop restored from a copy of its directory listed edits that it had replaced itself.
- **Cause:** Only `restore` recorded which edits the original can have folded.
- **Fix:** The original's batch lists them, so no record of the restore is needed.
- **Cost:** See conf24.
- **Test:** `ConflictTest.omitsWriteThatAnotherCopyFolded`, `repro/history/directory_restore_lists_false_conflicts.py`.
