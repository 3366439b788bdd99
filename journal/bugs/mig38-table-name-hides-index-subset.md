# The check of mig37 took a table's name for a column

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** The new UNIQUE index was not created.
- **Cause.** The check searched the whole statement.
- **Fix.** It searches only the column list.
- **Cost.** None.
- **Tests.** `repro/clients/table_name_hides_index_subset.py`.
