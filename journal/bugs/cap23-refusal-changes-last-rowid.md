# A refused duplicate changes `last_insert_rowid()`

- **Found by** an independent, model-run test of the clients and the operator's manual.
- **Symptom.** After the error, the function names a row that does not exist.
- **Cause.** An AFTER trigger refuses the row, because a BEFORE trigger cannot know whether an upsert will handle it. SQLite has
  set the value by then, and restores it to that value when a trigger ends.
- **Attempt.** The BEFORE trigger raised the error whenever no row had the key. The script passed, but the error came from the probe
  table, so an ordinary duplicate lost SQLite's exact message and two cases of `ConstraintsTest` failed. The change was dropped.
- **Fix.** None: no trigger can change the value that outlasts it. SQLite behaves alike after a FOREIGN KEY error.
- **Cost.** None.
- **Tests.** `repro/clients/refused_duplicate_changes_last_rowid.py` fails.
