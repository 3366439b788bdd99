# The stream log: signed ranges in a second SQLite file

## Problem

A depot must fsync a push before it answers, without waiting for a merge that holds `data.db` for seconds. It then
serves the same bytes to many devices, from any offset. The backlog may be 25 batches of 400 kB or 100,000 of 250
bytes, and one batch may exceed the heap.

## Decisions

Only the rows with figures were measured. The others are reasoning.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Container | `log.db`, a second SQLite file | Segment files need their own recovery, index and locking between processes. The download is not the bottleneck: 0.11 s of a 2.3 s round at scale 0.3 |
| What is signed | The end of a hash chain | A signature per batch adds 64 incompressible bytes and a verification to each small batch |
| Unit of storage | The range as it arrived | A row per batch makes a device insert 100,000 rows instead of about 130 |
| Compression | When sending, per range | Records compressed one by one cannot be joined. Reading 100,000 records (33 MB) takes 0.10 s and compressing them 0.20 s when warm; the whole pull takes 0.46 to 0.67 s |
| Fragment size | 1/32 of the batch, 4 to 256 KiB | With a fixed 256 KiB, a small transfer that is cut after each tenth never advances |
| Closed streams | A digest in the message; both sides keep full vectors | Removing them needs every depot to agree on when, and a restored depot breaks that agreement. The cost is one row per restart in each file, for ever |
| A corrupt record | Move it aside, move the head back, keep later records | Truncating there can destroy the only copy of what follows |
| Several processes | Appends skip what is present | A lock plus requests to its holder is a second protocol |

## When to start merging

One large merge is faster than several small ones, but waiting for a slow download wastes time.

1. A fixed wait of 400 ms. With small batches at scale 0.3 the download took 0.6 s, so the merge was split just
   before the rest arrived: 3.56 s against 2.37 s for large batches. Not all of that difference is the split.
2. Waiting while the estimated rest of the download is under 0.5 s, with at most 4 MiB as the first part. In the
   storm at one tenth of the fleet, a depot has far more than one merge to send, so the estimate never allowed a
   wait. Times fell into two groups, 6 to 7 s and 13 to 19 s, which fits a small merge followed by a full one.
3. The estimate runs to one full merge (16 MiB), and a long backlog may wait 2 s. The full storm defeated it, and
   [pulls in parts](pull-pipeline.md) replaced it.

## Log or snapshot

`bench reconnect --scale 0.1 --writers 1600 --catch-up log|automatic`: 3.2 million edits, a 72 MB backlog, a replica
that ends at 380 MB. One run each, on loopback, with a load average of about 40 on 32 cores.

| Source | Time | Bytes per edit | Private memory |
|---|---|---|---|
| Log | 22.8 s | 22.5 | 820 MB |
| Snapshot, including writing it | 20.1 s | 58.6 | 555 MB |

The first rule chose a snapshot from an eighth of the database's size, on the guess that merging one is ten times
faster per byte. The two are about equal at a fifth, where the snapshot still has 2.6 times the bytes. So the rule was
then a third. [A comparison at full size](snapshot-catch-up.md) has replaced it.

## Memory with 1,000 connections

999 connections from a second process each asked one depot for a 100 MB backlog. Peak resident size of `serve`:

| Version | Peers that stop reading | Peers that read |
|---|---|---|
| First: 1 GB heap, 256 KiB send queue and step | 1,447 MB | 1,289 MB; 604 connections ended before their Welcome |
| At most four backlog reads at a time; 400 MB heap | 905 MB | 479 MB; none failed |
| Also a 64 KiB send queue and steps that shrink with the device count; 512 MB heap | 411 MB | 442 MB; none failed |

Without the limit on reads, each turn of the event loop encrypted a step for every connection, which is the likely
reason why new handshakes timed out.

Those runs used a client that was not kept. `bench connections` repeats the reading case: 1,000 enrolled devices,
each with its own TLS connection, pull the whole log and check its offsets. They have no replica and push nothing.
The depot has the 1.95 GB database and a 512 MB heap, and shared two cores with the devices. All 1,000 were connected
before the first had finished. One run each:

| Backlog | Sent | Time | Peak resident size | Without mapped files |
|---|---|---|---|---|
| 500,000 edits | 9.9 GB | 54 s | 379 MB | 351 MB |
| 5 million edits (`--writers 250`) | 99 GB | 448 s | 660 MB | 633 MB |

[The working day](working-day.md) has the later work on packing and on own batches.
