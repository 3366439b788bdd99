# Two laptops' uncaptured rows became one

**Found by** an independent, model-run test of `repair`.

**Symptom.** Two rebuilt tables assigned the same key. The second `repair` called its row superseded and exited with 0, and its children referred to the other row.

**Cause.** Another site's INSERT of the key counted as a later write of the same row.

**Fix.** If that INSERT replaced no row and has other values, the local row goes to `local_unverified_*`, with exit code 1. The first version read the replaced time from a row state that had lost it. If both laptops repair before either syncs, the rows collide in the merge instead.

**Cost.** None.

**Tests.** `repair_merges_rows_with_uncaptured_keys.py`.
