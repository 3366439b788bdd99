# A generated index hid a new one on a subset of its columns

- **Found by** an independent, model-run test of the fix of mig32.
- **Symptom.** The new UNIQUE index was not created.
- **Cause.** The check accepted any subset of the generated definition.
- **Fix.** The statement must also name each of its columns.
- **Cost.** None.
- **Tests.** `repro/clients/generated_index_name_hides_subset.py`.
