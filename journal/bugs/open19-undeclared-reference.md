# A correction deletes a row that an undeclared reference names (open19, open)

**Found by** a model-run review of the limits that the manual admits.

**Symptom.** A migrated site stores a job's key in a column without a foreign key, and a correction then deletes that job.

**Cause.** `CorrectionGuard` knows only declared foreign keys.

**Why it stays.** Take two applications with the same schema and edits. In one the stored 11 names job 11, and in the other it is a quantity. Headquarters has the same input in both, but must keep the job in the first and delete it in the second.
Keeping and listing every row whose key equals any new value would be safe for the first, and would withhold most corrections of small keys from the second. It was not implemented, and nobody else has checked this argument.

**Test.** `tests/system/corrections/undeclared_reference_is_unprotected.py`, an expected failure.
