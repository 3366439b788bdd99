# A rebuild with a rename dropped local triggers

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** new rows no longer reached a local table.
- **Cause:** a DROP TABLE counted as a rebuild only if the name was reused.
- **Fix:** `RebuiltTableObjects` also keeps the triggers of a table that continues under another name.
- **Cost:** a file that also changes the key still drops them, as SQLite does.
- **Tests:** `repro/regressions/rebuild_with_rename_drops_triggers.py`.
