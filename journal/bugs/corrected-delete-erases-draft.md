# A corrected DELETE erases the local rows of a row that stays

- **Found by** an independent, model-run test of five weeks of an ordinary application.
- **Symptom.** A laptop reopens a job offline, and a file deletes the cancelled jobs. The job never vanishes there, but a local DELETE trigger erases its draft.
- **Cause.** The migration's rows and the correction were two merges of one transaction, so the trigger saw a DELETE and then an INSERT.
- **Fix.** They are one merge. They stay two if the migration replaces a table or has to remove one of the site's objects, because a suspended trigger would miss the correction.
- **Cost.** Not measured.
- **Test.** `local_objects/corrected_delete_erases_authors_draft.py`.
