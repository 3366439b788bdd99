# A reference in another spelling did not keep its parent

**Found by** an independent, model-run test of migrations.

**Symptom.** A correction deleted job 'j1' although a new visit referred to it as 'J1' under NOCASE.

**Cause.** The query for children compared with the child column's collation.

**Fix.** It uses the parent key's collation, as SQLite's foreign keys do.

**Cost.** An index of the child column with another collation is not used.

**Tests.** `tests/system/corrections/collated_reference_does_not_protect_row.py`, `CorrectedRowTest`.
