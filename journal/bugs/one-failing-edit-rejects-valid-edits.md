# One failing late edit made hundreds of valid ones fail

**Found by** an independent, model-run test of migrations.

**Symptom.** Of 1,200 jobs with one item each and one item without a job, many valid items were listed and not corrected.

**Cause.** The bisection tried children before their parents, and rejected whole ranges after 2,000 runs.

**Fix.** Rows are tried in clock order, and retried until a pass accepts none. There is no limit on the number of runs.

**Cost.** About two runs for each failing row.

**Tests.** `corrections/one_failing_edit_rejects_valid_edits.py`, `CorrectionExceptionTest`.
