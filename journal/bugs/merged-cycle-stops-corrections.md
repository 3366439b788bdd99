# A recursive query on merged rows never ended

**Found by** an independent, model-run test of migrations.

**Symptom.** Two laptops each moved an asset under the other's. Headquarters ran the file forever, and corrected nothing else.

**Cause.** Runs had no step limit.

**Fix.** Each statement may take 16 times the instructions of the last successful run, plus 50 million and 512 per KiB. A first attempt limited only statements with a WITH clause, which misses views and triggers, and used a fixed limit, which fails a legitimately quadratic file. If many late rows exceed the relative limit, the isolation accepts them in growing groups.

**Cost.** Each failing run spends up to that limit. The recipe has the first run's count.

**Tests.** `corrections/merged_cycle_stops_corrections.py`, `FailedRunTest`.
