# The links of wide transactions exhausted a depot's heap

**Found by** an independent, model-run test of large inputs.

**Symptom.** A depot that had missed 20 transactions over 1,000 regions exited with OutOfMemoryError at every start.

**Cause.** A transaction over P partitions has P headers with about P links each. Every list of batches is bounded by a count or by encoded bytes, and
a decoded link took 28 bytes.

**Fix.** `LinkList` stores links in blocks whose ends depend on their contents, and interns the blocks. Counting links in each bound was rejected,
because a dozen callers list all held or sealed batches. Keeping the encoded bytes would only have divided the quadratic term by five.

**Cost.** One hash lookup for each eight decoded links. The encoded headers stay quadratic.

**Tests.** `tests/system/partitions/partition_links_exhaust_depot_heap.py`, `LinkListTest`.
