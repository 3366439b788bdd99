# A write is unlisted if a file moves its column before its author has the winner (pilot3)

- **Found by** two independent, model-run tests: a pilot of five weeks, and a check of a record of requests.
- **Symptom.** Two laptops write one column, and both push. A file then moves the column. The loser receives the winner and the migration in one sync, and lists nothing.
- **Cause.** The laptop migrates before it merges, which deletes the column's clocks. Neither write is late, so headquarters lists nothing either.
- **Fix.** A site that migrates without all earlier edits keeps its own writes of the moved columns until it has them, and classifies those writes by the ordinary rules (`MovedWrites`).
- **First attempt.** It read a row that an unsealed DELETE had removed, so the migration failed on a NULL key. `LocalTriggerInvariantTest` showed that.
- **Snapshots.** A snapshot of the new version has no clocks of that column, so a site that got the winner in one listed nothing. It now adds its tracked writes to the `UnexaminedPeriod`,
  whose search of a depot's log already finds them. That search omits dropped tables, so for those `status` names the period for 30 days.
- **Cost.** Such a migration scans the table's row clocks under the write lock, and stores the site's values once more until the earlier edits are merged. Not measured.
- **Tests.** `conflicts/moved_column_hides_earlier_conflict.py`, `corrections/move_hides_earlier_conflict.py`, and `MovedColumnConflictTest`, which compares both orders of generated histories. `corrections/snapshot_hides_conflict_of_moved_column.py` and `…_of_moved_table.py` cover snapshots.
