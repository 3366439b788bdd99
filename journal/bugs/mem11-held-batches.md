# Two million held batches exhausted the heap

- **Found by.** An independent, model-run test.
- **Symptom.** The upgrade, and with it `export`, and `recover` ran out of memory.
- **Cause.** They listed the header of every held batch.
- **Fix.** They read one batch at a time (`HeldBatches.forEachBatch`).
- **Cost.** Two queries for each batch.
- **Tests.** `repro/limits/held_batches_exhaust_heap.py`.
