# The runbook's undo of a drop failed after a restore

- **Symptom.** "No such table", if a restored headquarters had repeated the migration without an earlier edit. Its rows are then in `syncline_stale_TABLE`, and that edit in the quarantine.
- **Fix.** The procedure takes each value from the archived table, else from the newest dropped value, else from the stale table.
- **Rejected.** Headquarters could complete the archive itself. But the migration has deleted the column's clocks, so it cannot order a dropped value against a stale one, and would hide that guess.
- **Test.** `restore/runbook_undo_after_stale_archive.py` runs the commands that the runbook prints.
