# Where a storm's time goes

One full [storm](../docs/storm.md) on `61ff6af4`, without faults: 120 depots and 122 real laptops on two-core virtual machines, and 2,878 simulated laptops on 30
four-core ones. All 242 replicas reached one digest. `record_resources.py` sampled each machine once a second, and `summarize_storm.py` computed the shares.
Machine speeds varied by a factor of two: plain SQLite's time for the backlog ranged from 3.6 to 8.3 s.

**The last laptop had every edit after 1,069 s. The limit is about 605 s,** nearly all of it the 601 s over which the pushes arrive. After the last push the fleet
needed 467 s, against about 4 s. **The machines were busy, not waiting,** so each needs less to do.

| Phase | Limit | Half | 90% | Last | Tail | Cores until the 90% | Disk busy | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| A laptop's push is durable, since it connected | Not counted | 3.6 s | 4.5 s | 6.4 s | 1.9 s | Part of the next row | | Not examined |
| Its backlog is queryable, since it connected | 2.7 s | 20.7 s | 26.1 s | 37.9 s | 11.8 s | 79% computing, 1% in network interrupts, 3% waiting for the disk, 5% stolen by the host, 12% idle | 24% | The host stole 36% of the last one's cores. The next replayed 2 million held edits |
| A depot has every edit, since the start | 601 s | 657 s | 703 s | 833 s | 130 s | 80% computing, 4% in network interrupts, 6% waiting for the disk, 5% stolen, 4% idle | 30% | Slower machines: the last two had the usual work, and lost 10% and 12% to the host |
| A laptop has every edit, since the start | 605 s | 766 s | 979 s | 1,069 s | 90 s | 50% computing, 1% in network interrupts, 1% waiting for the disk, 2% stolen, 46% idle, mostly before it connected | 11% | 12 of the last 13 connected after second 400, and then merged the whole log |
| The same, since it connected | | 445 s | 683 s | 1,002 s | 319 s | 81% computing, 2% in network interrupts, 2% waiting for the disk, 3% stolen, 12% idle | 19% | More work: the last three read 28 to 46 GB from disk, against a mean of 14 GB |
| One save, of 49,189 | Not counted | 2.6 ms | p99 2.2 s | 10.9 s | | | | See below |

"Computing" includes the kernel and the network's tunnel. Processes other than Syncline, mainly that tunnel, took 12% of a depot's cores and 4% of a laptop's.
A depot sent 25 GB. The counter of received bytes missed the tunnel, so there is no such figure. The idle 12% of a laptop was not attributed; its replica's
thread, which works alone between merges, is the probable cause.

## How the limits were counted

These are estimates from this run's measurements, not proofs.

| Limit | Count |
|---|---|
| 2.7 s for the backlog | Plain SQLite writes its rows in 5.4 s on one core of the median machine. Two cores could halve that. The 10 MB on the network are negligible |
| 601 s for a depot | The last push. Its 20,000 edits take under a second at that rate |
| 605 s for a laptop | The last push, plus 4 s to write one 4.5 GB replica at the 1.2 GB/s that a laptop's disk moved while busy. The network's capacity was not measured, and may raise it |

## What stands in the way

| Measurement | Meaning |
|---|---|
| A depot wrote 180 GB and a laptop 97 GB, for a replica of 4.6 GB. The kernel took 28% and 19% of their cores | Each merge rewrites most pages, in the WAL and again in `data.db`. This is the largest cost that a design could remove |
| One of 122 laptops loaded a snapshot | A late laptop merges 60 million edits that its depot has already merged. That makes the fleet's tail |
| Until the backlog, the compilers took 19% of a laptop's cores, and it read 2.1 GB | A watcher that starts at 8 a.m. is cold |
| Threads without a name took 11% of a laptop's cores, and 18 to 23% of the slowest three's | Not identified |
| The application held the checkpoint lock in 1,329 of 59,539 samples of laptops | Its own automatic checkpoint copies the merges' frames after a save. That probably explains the slowest saves (jdbc62) |
| The watcher held a read lock in 99% of those samples, and the application in 0.5% | The watcher's own readers keep the WAL from restarting. It reached 17.1 GB (sync66) |

Nothing was optimized after this run.
