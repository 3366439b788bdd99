# A key change ended the warning about a held row

**Found by** an independent, model-run test of the repair fixes.

**Symptom.** `sync` exited with 0, and `compare --keep site` did not restore the row.

**Cause.** A recomputed key gives the table a new id, and the warning covered only live ids.

**Fix.** A held row of a dropped id has its own warning, and `sync` exits with 1 until `compare --keep depot` releases it.

**Cost.** `--keep site` still cannot send that row. The warning tells the user to write it from `syncline_differences`. It also appears after a plain DROP TABLE.

**Tests.** `repro/limits/key_change_releases_held_row.py`, `ContentComparisonTest`.
