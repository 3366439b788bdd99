# Export reorders UNIQUE values

Found by an independent, model-run test of the operator's tools. The script failed if a sealed batch moved a UNIQUE value and then
updated the first row again.

**Cause.** A batch folds each row's edits, and the script ordered the row by its last one.

**Fix.** Such an UPDATE is also written at the time of its last write to a UNIQUE column. A batch lacks intermediate values, so the script
first gives a temporary value to each row that has a UNIQUE value which the batch writes, and which that row loses. If NOT NULL and a CHECK
refuse both NULL and a random number, the script still fails and changes nothing.

**Cost.** Local triggers also fire for the temporary value.

**Tests.** `EditExporterTest`; `repro/operations/export_reorders_unique_values.py` and `export_swaps_unique_values.py`.
