# A NOT NULL that is stored as a CHECK has no conflict action

- **Found by** an independent, model-run test of the clients.
- **Symptom.** After a rebuild adds NOT NULL to a copied column, `OR REPLACE` of NULL fails instead of storing the default. A declared `IGNORE`,
  `FAIL` or `ROLLBACK`, or `REPLACE` with a random default, acts as `ABORT`.
- **Cause.** A late NULL must merge, so the constraint is a CHECK, which has no conflict clause and treats REPLACE as ABORT.
- **Attempt.** [mig31](mig31-added-not-null-loses-conflict-clause.md) keeps the constraint where the file defines a value for a late NULL. Here it
  defines none. A trigger cannot change the new row, and a refusal would block rebuilds that the manual supports. Not fixed.
- **Workaround.** Copy the column through `coalesce`.
- **Tests.** `repro/clients/added_not_null_rejects_replace.py`, expected to fail.
