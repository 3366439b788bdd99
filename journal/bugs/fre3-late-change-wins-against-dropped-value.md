# After a lost file, a laptop listed a conflict with a change that was late for a drop

- **Found by** an independent, model-run test of the fix of rcd6, which caused it.
- **Symptom.** A laptop's value was current when a migration dropped its column. After the loss of `data.db`, the laptop listed it as `overwritten` or `deleted` by a change that had arrived after the drop.
- **Cause.** The replay of the depot's log examined late changes of dropped columns, which a migrated author never examines.
- **Fix.** `LateChanges` omits other sites' late values of such a column from the replay, and the timely values before a late DELETE. Columns that the migration has read, or whose clocks stay, are replayed as before.
- **Cost.** An author that merged the late change before it migrated, for example under a pin, had listed a conflict, and does not list it again after a lost file. The migration had removed that value in any case. No format changes.
- **Tests.** `conflicts/lost_file_lists_dropped_value_as_winner.py`, `DroppedColumnConflictTest.lateChangesDoNotWinAgainstDroppedValues`.
