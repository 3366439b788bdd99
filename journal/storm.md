# The storm on real machines

## One tenth, first run

12 depots and 300 laptops in a 400 s window, on 60 VMs with 2 cores and 8 GB each; eight laptops per machine,
and each connected laptop alone. Two depots and their laptops were cut off for 80 s, and two others lost power
for 50 s. All 300 laptops matched the reference model, and the 24 digests were equal.

| Measure | Result |
|---|---|
| Baseline, lone sync | 3.3 to 7.2 s (median 4.3), 3.9 to 9.6 s (median 5.6) |
| Backlog without a fault | p50 13.4 s, p99 19.5 s: 2.6 and 4.1 times the machine's lone sync |
| Backlog at a faulted depot | p50 13.7 s, p99 20.5 s |
| 25 laptops in one second | p50 13.1 s, p99 19.1 s |
| Push acknowledged | about 0.9 s after connecting; at most 3.5 s in the burst |
| Pinned laptop, 2 million held edits | 49.6 s |
| In every log, in every depot's tables | 2.6 s, 18.4 s after the last push |
| Depot traffic | 95 MB received for 93 MB of new log |
| Depot memory with a 1 GB heap | 1.0 to 1.5 GB |

Neither the faults nor the burst made a difference, so the depots were not the bottleneck. The laptops' times
had two modes, 6 to 7 s and 13 to 19 s, and the median moved from 10 s to 15 s as the depots' logs grew.

Reading the code gave one cause: with a long download ahead, a laptop began merging at 4 MB, and then needed a second
large transaction. It now gathers one full transaction first, and that transaction takes 525,000 edits, not 625,000.
These changes went into the full run unmeasured, with the expectation of about 1.2 times a lone sync.

## Full size

The figures are in [docs/storm.md](../docs/storm.md). The expectation was wrong. First transactions did take 520,000
edits, but only 159 of 3,000 laptops had the backlog after one:

| Merge transactions until the backlog was visible | Laptops | Median |
|---|---|---|
| 1 | 159 | 8.6 s |
| 2 | 2,063 | 14.2 s |
| 3 | 777 | 21.1 s |

The cause that the first analysis missed: a depot sends its own stream first. That stream grows to 500,000 edits
during the storm, and pushes the end of the backlog, which is in headquarters' stream, out of the first transaction.
The median rose from 11 s to 21 s over the window. Recording the transaction sizes in the first run would have shown it.

| Guess | What the run showed |
|---|---|
| Depots are overloaded | No: a push was acknowledged in 0.8 s at the median, throughout |
| Failover is slow | No: laptops whose depot had no power were acknowledged elsewhere within 1.1 s, and took 14.9 s at the median against 15.3 s for the others at that time |
| Gossip is slow or wasteful | No: every log was complete 4.4 s after the last push, for 1% more bytes than the log |
| The burst is like any other sync | No: its downloads were slower, so the laptops merged small first parts (100,000 to 320,000 edits in the eight inspected) |

## A smaller run with a second clock

The order is a product decision, since a technician needs the region's edits first, so it was kept. The benchmark now
also times the first 500,000 edits in the depot's order. With 4 depots and 116 laptops in 160 s, on the same kind of VM:

| Until | p50 | p99 | Over the lone sync (4.7 s), p50 and p99 |
|---|---|---|---|
| The fixed backlog is visible | 12.5 s | 30.7 s | 2.8, 7.2 |
| Any 500,000 edits are merged | 8.0 s | 14.0 s | 1.8, 3.3 |

The order explains about 60% of the median's excess. Sealing and pushing, which the lone sync omits, take about 0.9 s
of the remaining 3.3 s. The rest was not profiled. That order was later changed after all.

## The fixes, and their confirmation

[The pull's journal](pull-pipeline.md) has the new order, the parts and the reasons, and
[the pacing journal](merge-pacing.md) the depots' larger transactions. The figures are in [docs/storm.md](../docs/storm.md).

| Run at one tenth | First | Confirmation |
|---|---|---|
| Window | 400 s | 600 s |
| Backlog without a fault, p50 and p99 | 13.4, 19.5 s | 5.9, 11.0 s |
| Burst, p50 and p99 | 13.1, 19.1 s | 7.7, 11.6 s |
| Pinned laptop | 49.6 s | 24.1 s |
| Baseline; lone sync | 4.3; 5.6 s, without sealing and pushing | 4.3; 6.1 s, with them |

272 of the 273 ordinary and connected laptops had the backlog after one transaction. The two backlog measures now agree.

### The lone sync

It omitted sealing and pushing, because its edits would have entered the storm and the other lone syncs. A depot on the
laptop's own machine would have used its two cores and lengthened the reference. Copies of the real headquarters failed in
the first test: they found the real one while publishing their migrations. A second fleet, served from the real depots'
processes, has neither problem.

### Depot memory

| Two-core depot with a 512 MB heap | Peak |
|---|---|
| Builds its site in the same process, and hosts 13 lone depots | 1,094 MB |
| Hosts 13 or 14 lone depots, with 5 million edits per transaction | 1,033 and 1,115 MB |
| Neither, with `MALLOC_ARENA_MAX=1` | 760 MB |
| Neither, with the default of 2 | 767 MB |
| Built separately, four lone depots, in the confirmation | 719 to 860 MB |

The guess was that glibc keeps SQLite's freed cache in both arenas. It was wrong: one arena changed nothing. Much of the
excess was the benchmark's own, so it now builds a depot in another process. The full run built in the depot's process too,
and its 1,034 MB were not split by cause. The product's memory was not reduced on purpose.

### The tail

`vmstat` ran on every machine. Seconds of CPU time per sync, of two cores:

| Laptops without a fault | Count | Time | User | Kernel | Stolen |
|---|---|---|---|---|---|
| At most 1.5 times the lone sync | 169 | 5.8 s | 4.5 | 3.5 | 0.2 |
| More | 13 | 8.8 s | 4.9 | 5.8 | 3.0 |
| Burst, at most 2 times | 23 | 7.5 s | 4.9 | 4.4 | 0.4 |
| Burst, more | 2 | 11.5 s | 6.3 | 6.6 | 4.9 |

On an idle VM of this kind, writing 670 MB to memory took 0.3 to 1.2 s from one attempt to the next. A merge writes that
much to its WAL. So the tail is mostly the machines', and the product is exposed to it by its dirty pages. The targets
still count as missed.

A rehearsal had one outlier that was not explained. A depot that was stopped during a transaction, with 20 million edits
applied, needed 165 s for its next 5 million, and 45 s for those after. A later `kill -9` and restart did not reproduce it.

## Next bottlenecks

1. The 670 MB of WAL per sync, which are most of a laptop's kernel time and of its variance.
2. A burst divides the part. The 12 laptops that merged early took 9.1 s, and the 13 that waited 6.6 s, although those also
   had their download about 0.8 s sooner. With two slow cores, waiting longer than the fixed 1 s would probably win. The
   threshold should follow the measured merge rate.
3. A laptop that stays connected merges about 41,000 edits a second, because a device keeps its transactions short for
   the application's sake. The full run's laptops reached about 50,000; the
   difference was not profiled. A depot's transactions have 5 million edits, and it applies 93,000 to 123,000.
