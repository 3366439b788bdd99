# A large quarantine let a timer split a transaction

**Found by** an independent, model-run test of large inputs.

**Symptom.** A pinned laptop with 1,100,000 held INSERTs showed an invoice without its job after an hour, and listed the UPDATE as `lost_row`.

**Cause.** The full `RowEventIndex` omitted the held INSERT. The UPDATE then waited by write time, and that wait expired.

**Fix.** If the index is full, the batch of a named INSERT is found by the clock range in its header. A wait for an unnamed INSERT does not expire
while an earlier batch is unindexed. Decoding the whole quarantine before each expiry was rejected, because it would repeat for each waiting author.

**Cost.** One indexed query for each missing row, only while the index is full.

**Tests.** `tests/system/sync/large_quarantine_splits_transaction.py`.
