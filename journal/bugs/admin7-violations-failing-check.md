# One row made `violations` fail

- **Found by** an independent, model-run test of migrations.
- **Symptom.** `violations` exited with "malformed JSON" and listed nothing.
- **Cause.** A CHECK can raise an error on a merged row, which aborted the scan.
- **Fix.** After an error that CHECK is evaluated row by row, and a failing row violates it. SQL cannot catch errors, so
  `syncline_violation_query` first tests the inputs of JSON functions and `abs()`, in SQLite's order of evaluation.
- **Cost.** One lookup per row of that table while such a row exists.
- **Tests.** `ViolationQueryTest`, `repro/schema/violations_fails_on_late_row.py`,
  `repro/regressions/violations_fail_on_merged_row.py`.
