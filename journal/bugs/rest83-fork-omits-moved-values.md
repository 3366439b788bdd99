# The fork procedure omitted values that a migration had moved (rest83)

**Found by** an independent, model-run test of restores and the runbook.

**Symptom.** The abandoned branch moved a column to another table. `export --missing-from` wrote 0 edits, and the fleet kept the old price.

**Cause.** The export read other authors' writes from the rows, which no longer had them.

**Fix.** `MigratedWrites` reads the batches that the kept branch lacks from the log, and the script has each write that a migration dropped, replaced or deleted as a comment. `export` warns of those, and of a log that lacks such batches. Passing the batches to the kept branch was rejected, because their authors can be revoked.

**Cost.** The operator repeats those writes by hand. The export reads that part of the log; not measured.

**Tests.** `restore/fork_procedure_omits_moved_values.py`.
