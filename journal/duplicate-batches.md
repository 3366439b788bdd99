# Recognizing old duplicates

A site remembers 64 batches of each author by hash. Release 0.4.0 applied an older duplicate again, on the grounds that a merge is idempotent.
The rows are, but the rest is not: the batch counted as a late edit, its values were listed as dropped, and in a partitioned fleet it became a head
that later batches linked to. A failover, a returning depot and a subscription change each produce such duplicates.

| Option | Verdict |
|---|---|
| Store every hash | Format version 1 did. It grows with every commit of every watching laptop |
| Discard whatever is below the floor | It loses the batches of a restored or cloned site |
| Merge the rows again, and suppress the lists | Every consumer of a merge would need the flag, and an old duplicate would still fetch collected row clocks |
| Discard a batch whose segment is applied past it | Chosen. The segments are stored already |

A wrong match loses an edit, so the proof is narrow. The batch must be below the floor, and its segment and its partition must be applied past it.
Four cases can leave a gap before the applied end of a segment, or fork one:

| Case | Guard |
|---|---|
| `skip`, or an expired wait for a predecessor | No proof for an author with a skip record |
| `recover` with a snapshot of fewer partitions | No proof up to `partial_snapshot_clock` |
| A restore carries own batches over without their predecessors | An own batch must still be in `_syncline_sealed` |
| A running virtual machine is copied | Each connection starts a segment |

Without a proof the batch applies again, as before. That remains so below feature level 4, and after 256 later segments of
the author. Such a duplicate can still be listed as dropped, but it no longer holds anything.
