# One UPDATE OR IGNORE of many large values exhausted the heap

- **Found by** a search for the mistake of [mem22](mem22-long-keys-in-seal.md).
- **Symptom.** `sync` failed or hung if the new values of the rows that one statement skipped exceeded the heap.
- **Cause.** `WriteReader` retained the values of each update of a statement that had not ended, and `ExpectedRow` those of 50,000 rows.
- **Fix.** `ExpectedRow` keeps hashes of long values. Beyond 16 MiB `WriteReader` retains only their position, and reads them again if the update ends. Evicting the oldest update would drop the values of an outer update that ends later.
- **Cost.** Two more queries for each such update. The keys stay on the heap, which is part of mem26.
- **Tests.** `repro/limits/ignored_updates_exhaust_heap.py`.
