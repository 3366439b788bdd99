# A laptop that has lost its file omits the conflicts of a corrected column (rcd6, partly open)

- **Found by** an independent, model-run check of a record of requests against the promises.
- **Symptom.** A laptop's write has lost, and a corrected file then updates or moves the column. After the loss of `data.db` the laptop does not list it again.
- **Cause.** `LostWriteSearch` skipped every column that no live column replaces.
- **Fix.** It includes a column that a corrected UPDATE has overwritten, whose clocks stay.
- **What remains.** A moved column has no clocks, so the search cannot select its lost writes, and the entries that only the author had as `missed_migration` do not return either. No fix has been tried.
- **Cost.** None.
- **Tests.** `corrections/lost_file_omits_conflict_of_corrected_column.py`. `corrections/lost_file_omits_conflict_of_moved_column.py` is an expected failure.
