# Moving values between local and replicated tables lost them

- **Found by** an independent, model-run test of migrations.
- **Symptom.** A file copied a local table into a replicated one and dropped it: only headquarters' rows survived. Another copied
  a column into a local table and cleared it: both ended as NULL (pub17).
- **Cause.** The first copy runs only at headquarters. The second runs after all transforms.
- **Fix.** `LocalDataFlow` refuses both files, and warns whenever a statement reads headquarters' local rows.
- **Cost.** Such files must be reordered or split. A drop in a later file is not refused.
- **Tests.** `LocalDataFlowTest`, `repro/usage/copy_from_local_table_loses_rows.py`,
  `repro/usage/local_copy_reads_cleared_column.py`.
