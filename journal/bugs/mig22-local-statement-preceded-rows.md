# Local statements ran before the file's rows existed

- **Found by** an independent, model-run test of the migration fixes.
- **Symptom.** A full-text index that a file built last lacked its inserted row and had its deleted one.
- **Cause.** Sites merged the residual edits after all steps.
- **Fix.** The steps that follow the last residual statement are `ExecuteTrailingSql`, and run after the merge in the
  same transaction. During the merge a site has the local triggers that those statements saw.
- **Cost.** A flag per step in migration format 3. Capture is suspended a second time under the lock.
- **Tests.** `LocalStatementOrderTest`, `repro/regressions/local_statement_precedes_rows.py`.
