# A move between partitions undid a DELETE or another move, unlisted

**Found by** independent, model-run tests of the journal's limits and of partitioned fleets.

**Symptom.** Two offline moves of a row left it in two partitions, and a row that one site deleted lived on where another had moved it. `review` listed neither.

**Cause.** A move is a DELETE and an INSERT in different batches, and nothing linked them. Two DELETEs of one row are no conflict.

**Fix.** From feature level 5 on, a seal gives the DELETE of a move its target partition. A site whose own DELETE of that row has another target, or none, lists `concurrent_move`.
It needs only the source partition. Listing duplicate keys at headquarters was rejected, since equal keys in two partitions are ordinary data.

**Cost.** Up to six bytes for each move, in its batch and its tombstone. A DELETE that is directly followed by an INSERT of the same key in another partition counts as a move.

**Tests.** `tests/system/partitions/concurrent_moves_duplicate_row.py`, `tests/system/partitions/delete_of_moved_row_is_unlisted.py`, `PartitionSchemaTest.listsEditsThatAreConcurrentWithAMove`.
