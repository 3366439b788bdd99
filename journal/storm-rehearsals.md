# Storm rehearsals of release 0.2.0

[The storm](../docs/storm.md) has the method. Machines, processes, TLS and disks were real; the backlog's writers and the
offline week's clocks were simulated. Each column is one run with its own seed.

## The harness

- The old backlog equalled the first pull window, which hid every problem below. It now has 540,000 edits.
- A failed connection moved a laptop out of the headline group, so overload would have improved the p99. Now only an
  injected fault that overlaps the sync does.
- Replicas are aged by 20 million edits, 1.75 days of the fleet. Eight such laptops fill a machine's disk to 89%.
- A full comparison took a minute per laptop. All but a machine's first now compare one row in 11, which is weaker than before.
- The transform raised the baseline from 4.3 to 7 s, so ratios cannot be compared with those of 0.1.0.

## Runs

| Laptops without a fault | 27 laptops, `7f6e2ce` | A tenth, `ffc35de` | A tenth, `3af55dc` |
|---|---|---|---|
| Baseline; uncontended sync, medians | 7.0; 10.1 s | 7.2; 8.5 s | 7.0; 7.5 s |
| Backlog, p50; p99 | 18 to 30 s for the first | 11.8; 20.7 s | 8.8; 13.9 s |
| The same over the baseline | | 1.60; 3.16 | 1.21; 1.97 |
| 25 in one second, p99 over the baseline | | 2.36 | 1.70 |
| Slowest save; failed saves | 9.4 s; 8 | 885 ms; 0 | 673 ms; 0 |
| Contents | Stopped during the checks | ok | ok |

![Backlog times and depot logs of the last run](storm-rehearsals.svg)

The first run put laptops 30 s apart on a machine. They overlapped, and the last ones took minutes; that was the harness.

| Finding | Change |
|---|---|
| The push waited 5 s for the transform, which held the write lock | The push precedes a long migration and is acknowledged after about 1 s. Transforms run outside the lock |
| The backlog's last 35,000 edits waited for a merge of up to 1.9 million | Pull windows start small after the first, and double |
| A checkpoint took 1.5 s between the first and the second merge | Checkpoints wait until the replica is idle |
| After the first window a depot's own stream preempted all others, so late laptops needed four merges. This was the worst bottleneck at a tenth | The own and the oldest stream share the pull |

The first two changes came between the first two runs, and the others between the last two, so their gains were not measured singly.

**Wrong guess.** The slow laptops had merged up to 1.8 million edits, and that was first blamed on the size of the second
merge. Listing each laptop's transactions showed four small merges instead, and the send order as their cause.

## Why the targets are missed

An uncontended sync on two cores already takes 1.07 times the baseline. In the last run the 88 laptops that needed one merge
had a median of 7.0 s, and the 188 that needed a second of about 300,000 edits 9.5 s. The probable cause is that streams
share the pull by bytes, while the backlog ends with small batches, which have several times the bytes per edit. That is the next bottleneck.

## A full storm's load on seven machines

At `3af55dc`, headquarters started with 60 million edits from simulated laptops in its log. It had eight cores, and the others two. The contents were right.

| Measure | Result |
|---|---|
| Two depots, fetching and applying everything | 263 and 313 s |
| Three connected laptops, one with a saving client | 290, 307 and 336 s |
| Depot memory | At most 830 MB |
| Depot disk, peak | 6.8 GB, and all of a 7.9 GB disk |

The depot that filled its disk failed two compactions of row clocks, and went on. These rates exceed the full storm's 100,000 edits a second,
but the depots served five laptops and little gossip.

The full storm was not run. It is affordable once, and the fault tests were still causing changes to the code.
