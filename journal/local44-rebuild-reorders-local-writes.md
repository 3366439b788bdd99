# A rebuild reorders local statements and triggers (open)

- **Found by:** `GeneratedRebuildTest`.
- **Symptom:** a local total is wrong if a file with a key change also edits the table, or reads it for a local table between a definition and the key change.
- **Cause, by reading:** sites fill the new table in one merge, so an earlier local statement reads it empty and UPDATE or DELETE triggers do not fire.
- **Fix:** none yet; the check of mig30 refuses some of these files.
- **Tests:** `GeneratedRebuildTest.combinesKeyChangeWithDataStatements`, expected to fail.
