# `repair` undid an application's DELETE and exited with 0

**Found by** an independent, model-run test of `repair`.

**Symptom.** The application deleted all lines, and a client then rebuilt their parent with foreign keys off. The lines came back.

**Cause.** The only statement that left no referring row was taken for the cascade of the DROP TABLE, although a DELETE leaves the same record.

**Fix.** The rows of each possible cascade are listed, with the DELETE that repeats it, and `repair` exits with 1. Recording in the child's trigger whether the parent exists was rejected: a trigger that names the parent fails the rename of a rebuild.

**Cost.** `repair` exits with 1 after every undone cascade. Six scripts, one test of `RepairTest` and four tests of `RepairInferenceTest` expected no problem there, and now expect this one.

**Tests.** `RepairInferenceTest.listsRowsOfOnlyPossibleCascade`; `repair_undoes_delete_before_rebuild.py`.
