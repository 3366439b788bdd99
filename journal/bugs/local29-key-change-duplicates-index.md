# An INSERT after a key change fired a trigger for every row

- **Found by:** an independent, model-run test of migrations.
- **Symptom:** the whole full-text index was duplicated.
- **Cause:** the copied rows and the inserted one are in the same batch.
- **Fix:** the check of mig25 refuses the file and says to split it.
- **Cost:** such a file needs two versions.
- **Tests:** `repro/regressions/key_change_with_insert_duplicates_index.py`.
