# A rebuild with a rename dropped local triggers

- **Found by** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom.** New rows no longer reached a local table.
- **Cause.** A DROP TABLE counted as a rebuild only if the name was reused.
- **Fix.** `RebuiltTableObjects` also keeps the triggers of a table that continues under another name. It refuses a file that
  changes the key and then renames the table.
- **Cost.** That rename needs its own file. A trigger that only one site has is dropped with the table, as in SQLite.
- **Tests.** `GeneratedRebuildTest`, `repro/regressions/rebuild_with_rename_drops_triggers.py`,
  `repro/regressions/key_change_with_rename_drops_triggers.py`.
