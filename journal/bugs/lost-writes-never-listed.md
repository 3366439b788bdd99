# Three kinds of lost write are never listed (list20, list21, list22, open)

**Found by** a model-run audit of the manual's caveats. Each now has an expected-failure test, and none has had an attempt at a fix.

A later reading of the code found no fix without a new message or stored field. In list22 the copy's batch names only the timestamp of the write that it folded, so the author reads the same
if the file was copied after its own write, which must not be listed. In list21 the depot's search omits rows outside the present subscription, and would have to repeat for as long as a winner can arrive.

| Bug | Cause | What a fix needs | Test |
|---|---|---|---|
| list20 | A site collects its own tombstones after 400 days, because [keeping them](conf25-own-tombstones-unbounded.md) let its file grow without bound | A search at headquarters, which keeps every clock | `CollectedConflictTest` |
| list21 | A laptop receives nothing of a partition that it has left | A search for its earlier writes that reveals no later value | `partitions/loss_in_left_partition_unlisted.py` |
| list22 | Two copies of a site write in one millisecond, so one timestamp names both writes. The other copy's next write then seems to have replaced this one knowingly | An id of each copy in its timestamps | `CollectedConflictTest` |
