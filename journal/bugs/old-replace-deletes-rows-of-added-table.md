# An old REPLACE cascaded into an added table

**Found by** an independent, model-run test of the manual's statements.

**Symptom.** A compatible file added `signature` with `ON DELETE CASCADE`. The old application's REPLACE of a job deleted its signatures on every site.

**Cause.** `CompatibilityRules` accepted every new table and column, whatever their foreign keys do to writes of older tables.

**Fix.** `migrate` refuses the pragma if a foreign key that is newer than the named version has a destructive action on an older table.
Restoring the rows was rejected: every DELETE of such a table would have to record its whole row.

**Cost.** Such a file needs a foreign key without the action, or no pragma.

**Tests.** `OldApplicationTest.refusesPragmaForForeignKeyActionThatOldApplicationRuns`; `old_replace_deletes_rows_of_added_table.py`.
