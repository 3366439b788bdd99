# A bulk UPDATE after a transform crashed the depot

**Found by** an independent, model-run test of the memory and driver fixes.

**Symptom.** `serve` ran out of memory on 400,000 rows, again at each start.

**Cause.** Row clocks hold copies of a transform's inputs, and a page merge kept every rewritten clock until its commit. A prepared seal did
the same.

**Fix.** Both count those bytes. Beyond a quarter of the heap, a merge is halved or uses SQL, and a seal resolves its clocks under the write
lock. Those paths flush.

**Cost.** Such a merge holds the write lock; not measured.

**Tests.** `repro/regressions/update_after_transform_stops_depot.py`.
