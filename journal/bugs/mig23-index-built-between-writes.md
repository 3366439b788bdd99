# An index built between two data statements missed rows

- **Found by** an independent, model-run test of the migration fixes. No release had it.
- **Symptom.** A file wrote rows, built a full-text index, and then wrote another table. The index was corrupt on every site.
- **Cause.** Sites merge all residual edits at the last residual statement, so the index was built from the old rows, and
  its triggers were created after the merge.
- **Fix.** The triggers that maintain a local table that is filled before the merge fire for the residual edits.
- **Cost.** None measured. Such a table still misses the edits for which it has no trigger.
- **Tests.** `LocalStatementOrderTest`, `repro/regressions/index_built_between_row_statements.py`.
