# A local copy read a column after its clearing

- **Found by** an independent, model-run test of migrations.
- **Symptom.** A file copied a column into a local table and then cleared it. Both ended as NULL.
- **Cause.** Trailing local statements run after all transforms.
- **Fix.** `LocalDataFlow` refuses the file, as for pub16.
- **Cost.** Such a file must be reordered or split.
- **Tests.** `LocalDataFlowTest`, `repro/usage/local_copy_reads_cleared_column.py`.
