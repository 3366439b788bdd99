# Closed streams stay, in checkpoints

## Problem

A depot opens a stream after each start, so 1,000 depots leave 40,000 closed ones within a year of weekly restarts. Each was a row in both databases and a map entry
in every vector, which each round, commit and merge step read, copied and compared.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Retire a stream by agreement | A restored site can have any part of one, and a laptop the only copy of its end. Treating it as complete would stop that laptop from pushing again |
| A new stream implies its predecessors | Vectors could no longer be compared without the lineage, in some 60 files |
| One block per depot | A merge step still reads every block |
| Cache the rows, with a change counter | Each `sync` process still reads them all |
| An immutable array with prefix digests, plus the changes since | Chosen. Vectors keep their exact meaning, so sites need no agreement |

The two databases write their checkpoints at different times, so sharing one instance is not enough. Prefix sums give the digest of any part, and two different
checkpoints are compared by bisection. The same sums give the digest in a message. The vector has one such pair per partition.

Nothing is deleted: a stream takes 24 bytes in `data.db`, and in `log.db` a row that only a lookup reads and up to 48 bytes of checkpoints. A process copies each blob once,
and a file rewrites it after 32 new streams.

## What the counter found

`ClosedStreamsTest` counts the bytes that a simulated fleet allocates per edit and closed stream. With the vector replaced, it still counted 2,012: each round's content comparison
sent the whole applied vector. With that vector relative to the Hello's, it counted 11, at 10,000 streams. Reading the code found three more copies: the 24 stored collection cuts, a depot's status record and the announced cut.

## Measurements

`bench closed-streams --scale 0.002 --repeats 7`, one run each. The load average was up to 150 on 32 cores, the runs did not alternate, and the later build had other changes too.
So the round times show only the direction.

| Build | Streams | Empty round, median | CPU of the depot and the laptop at ten edits a second | Delay of an edit, median |
|---|---|---|---|---|
| Before | 40,000 | 7.5 s | 65% and 49% | 983 ms |
| After | 40,000 | 4.3 s | 24% and 24% | 72 ms |
| After | 120 | 3.8 s | 27% and 21% | 73 ms |

## What still visits every stream

A depot's start (`PackScheduler`), a new gossip link (`HeadComparison`), a snapshot, a history reply, a request for changed rows, and a site's first announced cut, which travels in a batch.
A truncation visits the streams that still have ranges.
