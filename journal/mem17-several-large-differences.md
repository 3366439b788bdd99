# A row with over 40 MiB of differing values is not repaired

- **Found by.** A check of the fix for mem7.
- **Symptom.** `compare --keep depot` leaves the row listed in `syncline_differences`.
- **Cause.** A reply carries at most 40 MiB of one row, because both sites hold it on the heap.
- **Fix.** None yet: the values would have to be fetched one at a time. An ordinary edit resolves the row.
- **Cost.** None.
- **Tests.** `repro/regressions/several_large_values_not_repaired.py`, which fails.
