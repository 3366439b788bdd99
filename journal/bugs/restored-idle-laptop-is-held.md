# A laptop that was restored after 35 idle days was held for ten minutes

**Found by** an independent, model-run test of the known issues.

**Symptom.** Other laptops held the restored laptop's edits as `predecessor`.

**Cause.** They had trimmed its idle chain to one entry without segments, and its backup had no receipt for the batch that it continued.

**Fix.** Trimming keeps the segments. Two tests had asserted the old size and the wait, and now assert the new size and no wait.

**Cost.** About 8 bytes for each segment of an idle site, at most 2 kB.

**Tests.** `tests/system/sync/restored_idle_laptop_is_held.py`, `ForkedChainTest`.
