# A late value is unlisted if the new schema has deleted the row that it moves into

- **Found by** an independent, model-run test of the core.
- **Symptom.** A file moves `job_note.body` into `job.note`. A migrated laptop deletes the job while another edits its note on the old version. No list has the note.
- **Cause.** The review ignored a correction that lost to the DELETE of a row which the file did not create. That is right only if the late write stays in its own row, or is a conflict there.
- **Fix.** It searches for the late writes behind such a loss, and lists those of other rows whose column or table the file drops. They are `possibly_missed`, because the search does not test whether another row has a copy.
- **Cost.** One more search at headquarters for such losses. Not measured.
- **Tests.** `corrections/deleted_row_hides_inlined_late_value.py`, `DeletedTargetRowTest`.
