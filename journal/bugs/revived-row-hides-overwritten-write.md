# A write is unlisted if a late edit overwrites it in a row that a migration has deleted

- **Found by** an independent, model-run check of a record of requests against the promises. An independent, model-run pilot found it for rows that a file archives.
- **Symptom.** Ben cancels a job with a note, and a file deletes the cancelled jobs. Ana's later offline edit returns the job with her note. No list has Ben's.
- **Cause.** The file's DELETE had seen Ben's write, so his laptop stopped examining it. Headquarters listed the losses between older edits only for moved columns.
- **Fix.** It also lists them for the writes that the file's DELETE has erased. A first version read that DELETE from the row clock, where a later late DELETE replaces it.
- **Cost.** By reading, an author whose own write was late can list it both as a conflict and as `missed_migration`.
- **Tests.** `corrections/revived_row_hides_overwritten_write.py`, `conflicts/archived_row_hides_lost_write.py`, `ReplacedWritesTest`.
