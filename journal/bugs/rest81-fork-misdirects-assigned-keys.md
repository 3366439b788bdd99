# The fork procedure wrote references to the wrong row (rest81)

**Found by** an independent, model-run test of restores and the runbook.

**Symptom.** A lookup table was published again on the kept branch, and got other keys. The repeated edits used the old ones, so a new job became `cancelled`.

**Cause.** `export --missing-from` matched tables and columns by name, and assumed that keys mean the same.

**Fix.** `ForkedKeys` checks each key and declared foreign key that names a row which a migration inserted after the fork, on either branch. Unless both rows agree in their unedited values, the statement becomes a comment, and `export` warns. The export of rejected deferred edits has the same check. Translating the key was not tried.

**Cost.** Such statements are manual work, also if the rows differ only in a time or a random value. A reference without a foreign key gets only the warning for its table. Speed was not measured.

**Tests.** `restore/fork_procedure_misdirects_assigned_keys.py`.
