# A row with over 40 MiB of differing values was not repaired

- **Found by.** A check of the fix for mem7.
- **Symptom.** `compare --keep depot` leaves the row listed in `syncline_differences`.
- **Cause.** A reply carries at most 40 MiB of one row, because both sites hold it on the heap.
- **Fix.** A reply carries as many values as fit. `--keep depot` stores them, and compares the row again.
- **Cost.** Such a row is repaired in several transactions. Between them, a row that was missing shows defaults.
- **Tests.** `repro/regressions/several_large_values_not_repaired.py`.
