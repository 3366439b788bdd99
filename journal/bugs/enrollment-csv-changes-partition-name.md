# A bulk enrollment changed the names of partitions

**Found by** an independent, model-run test of the manual's statements.

**Symptom.** `1º-distrito` was refused, and a laptop enrolled for `Nº1` received `No1`.

**Cause.** The whole file was normalized to NFKC.

**Fix.** Only the other cells are normalized. A list of partitions accepts Unicode spaces and full-width separators instead.

**Cost.** A full-width spelling of an ASCII partition name is now refused as unknown.

**Tests.** `tests/system/partitions/enrollment_csv_changes_partition_name.py`.
