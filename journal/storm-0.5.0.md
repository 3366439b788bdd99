# Where the storm's time goes on 0.5.0

One full [storm](../docs/storm.md) on `ec8f714e`, with `--aged-edits 20000000 --seed 70110`: 120 depots and 122 real laptops on two-core virtual machines, and 2,878 simulated laptops on 30 more.
**The contents were right:** all 242 replicas reached one digest, every real laptop matched the model (one row in 11), and no save failed.

| Condition | When |
|---|---|
| Eight depots were cut off from everything else | Seconds 120 to 240 |
| Four depots were killed as their laptops connected. Their files kept unsynced writes | Seconds 302 to 322, for 60 s each |
| Headquarters was killed in the same way | Seconds 377 to 467 |
| Eight laptops had 35 Mbit/s and 50 ms more delay | Throughout |

Machine speeds varied: plain SQLite's time for the backlog, the **baseline**, ranged from 3.9 to 11.3 s, with a median of 6.2 s. The network's tunnels used the same cores.

**The last laptop had every edit after 1,583 s. The limit is about 605 s. The machines were busy, so each needs less to do.**

| Phase | Limit | Half | 90% | Last | Tail | Cores until the 90% | Disk busy | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| A laptop's push is durable, since it connected | 1 s | 4.0 s | 5.8 s | 26.7 s | 21 s | Part of the next row | | A fault: the last three lost their depot, and pushed only at about the end of their first merge |
| Its backlog is queryable, since it connected | 3.4 s | 22.4 s | 30.3 s | 48.0 s | 18 s | 79% computing, 1% network, 5% waiting for the disk, 4% stolen by the host, 11% idle | 26% | More work: the last replayed 2.1 million held edits. Slower machines: the next two lost 30% and 15% to the host |
| A depot has every edit, since the start | 601 s | 717 s | 860 s | 995 s | 135 s | 80% computing, 4% network, 6% disk, 5% stolen, 5% idle | 29% | Slower machines: the last three lost 14 to 16%. One was also cut off |
| A laptop has every edit, since the start | 605 s | 843 s | 1,072 s | 1,583 s | 511 s | 55% computing, 1% network, 1% disk, 1% stolen, 42% idle, mostly before it connected | 12% | They connected after second 320, and then merged the whole log |
| The same, since it connected | | 529 s | 737 s | 1,056 s | 319 s | 85% computing, 1% network, 2% disk, 2% stolen, 10% idle | 19% | Slower machines: the last three lost 16 to 26%, and spent 15 to 18% on a background scan |
| One save, of 55,446 | Not counted | 2.8 ms | p99 261 ms | 12.5 s | | | | 115 took over a second, and 12 over five. The probable cause, which was reproduced, is an application's automatic checkpoint of a merge's frames |

Over the 120 ordinary laptops, the backlog took 3.7 times the baseline at p50 and **6.1 times at p99 (42 s)**. A laptop had what its depot had when it connected after 233 s at p50, and 680 s at p99.
The eight on slow links needed 18 to 28 s for the backlog, like the others: the link is not their limit.

## How the limits were counted

They are estimates, not proofs.

| Limit | Count |
|---|---|
| 1 s for the push | A new JVM's start and handshake, and the seal, from a profile of one cold laptop |
| 3.4 s for the backlog | The necessary work is 3.7 CPU seconds: 235,000 written pages at 2.9 µs, 1.0 s for the JVM's start and the handshake, 0.85 s for the download, seal and DDL, and 1.1 s for rows, edits and B-trees. A new JVM adds 2.1 s. On two cores that is 0.55 times the baseline. For code that is already compiled it is 0.37 times |
| 601 s for a depot | The last push |
| 605 s for a laptop | The last push, and writing one 4.5 GB replica once. The best known algorithm would need about 690 s for the laptop that connects last |

## What stands in the way

| Measurement | Meaning |
|---|---|
| A depot wrote 170 GB and a laptop 100 GB, for a replica of 4.6 GB. A laptop's first round took about 29 commits | Each merge rewrites most pages, and adds a run of row clocks that later ones search |
| A laptop used 18 µs of CPU time for each edit, and a depot 22 | One pass needs 1.4 µs on a machine that is about twice as fast |
| A laptop's serial replica thread took 32% of both cores, and the parallel merge threads 20% | Most of its work is not in the parallel part. That thread was not profiled here |
| An unnamed thread took 14% of a laptop's cores, and over 30% of the last one's at the end | In all three stack dumps of that laptop it was `ViolationReview`, which scans every row clock for the site's own rows |
| 96 of 120 laptops needed more than one merge for the backlog. The compilers took 19% of the cores until then, and each laptop read 2.1 GB | The second merge costs 3 to 4 s, small dependent reads 2.4 s, and the optimizing compiler 5 CPU seconds |
| No laptop loaded a snapshot | Probably depots lagged too far to offer one |
| The last laptop's `status` had 73,379 dropped values, though it made 20,000 edits | Not examined. It may list other sites' values because the benchmark builds it without a log |

This storm's migrations need no corrections. With one that does, 100 laptops already wait 13 to 15 minutes.
