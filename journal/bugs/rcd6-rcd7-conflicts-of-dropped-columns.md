# Conflicts of a dropped column were missing after a lost file, and false on a pinned site (rcd6, rcd7)

- **Found by** an independent, model-run test of a fleet's record against the promises.
- **Symptom.** A laptop that had lost `data.db` did not list its lost write again if a migration had dropped or moved the column, or updated it in a corrected file.
  A pinned laptop listed its value of such a column as `deleted` when a migrated site deleted the row, although that site had received it.
- **Cause.** Row clocks omit dropped columns. So the depot's search skipped them, the laptop's decoder removed them, and a later DELETE names no write of them.
- **Fix.** Invariant: an author lists the same conflicts of a dropped column whether it has migrated, is pinned or has lost its file. The search replays those cells.
  `DroppedColumnDeletes` gives a DELETE the times of the writes that its schema version had removed, in the search and in a pinned site's merge. A late write still loses to it there.
- **Wrong guesses.** A first fix searched only the columns whose clocks stay, and so missed moved ones. Removing the search's filter alone would have listed rcd7's false conflict after each lost file. A second search, of a log without the winner, would have removed the entry, so listed cells are not replayed.
- **Rejected on paper.** Comparing the DELETE's time with that of the publication: it would hide a real conflict between two pinned sites.
- **Not changed.** A depot on 0.4.0 does not find these writes. A site that lacks the migration when it merges the DELETE still lists it.
  The tester also saw a `missed_migration` entry that only its author had go missing with the file. A script with one uncorrected file did not reproduce that.
- **Cost.** The search also returns each row in which the site wrote a dropped column. No format changes. Not measured.
- **Tests.** `DroppedColumnConflictTest`, `corrections/lost_file_omits_conflict_of_corrected_column.py`, `corrections/lost_file_omits_conflict_of_moved_column.py`, `pins/pinned_site_lists_dropped_column_as_conflict.py`.
