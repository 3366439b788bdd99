# Replacing a corrupt file listed NULL as a lost value

- **Found by** an independent, model-run test of recorded histories.
- **Symptom.** `lost_value` was NULL for a sent write whose row was on the damaged page.
- **Cause.** The readable copy had the row's clock but not the row, which holds the value.
- **Fix.** `ConflictDetector` reads the value from the sealed batch. If it finds none, the warning names the table whose conflicts lack values.
- **Cost.** The lookup decodes at most 16 MB of rows per table.
- **Tests.** `repro/history/salvage_lists_null_as_lost_value.py`.
