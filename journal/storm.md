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
of the remaining 3.3 s. The rest was not profiled. No product fix was made after the full run.

## Next bottlenecks

1. The merge rate on two cores. Depots apply about half of the storm's arrival rate. In the run at one tenth, a depot
   wrote 100 to 290 MB/s to apply 15,000 edits a second: dirty pages are the bound, as on a laptop.
2. A laptop downloads and fsyncs the rest of the log, up to 950 MB, while it merges the first part on the same two
   cores. A depot sent 13 GB. Bounding that read-ahead is untried.
3. The wait for one full merge is a constant, which a burst defeats.
