# One UPDATE OR IGNORE of many large values exhausts the heap

- **Found by** a search for the mistake of [mem22](mem22-long-keys-in-seal.md).
- **Symptom.** `sync` fails or hangs if the new values of the rows that one statement skipped exceed the heap.
- **Cause.** By reading, `WriteReader.openUpdates` retains each update of a statement that has not ended. In the hang, `SealPreparer.close` waits for an encoding that no thread runs.
- **Fix.** None, and none attempted. Evicting the oldest update would drop the values of an outer update that ends later.
- **Cost.** None.
- **Tests.** `repro/limits/ignored_updates_exhaust_heap.py` fails.
