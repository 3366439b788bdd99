# The storm with the shipped commands and default settings

## Questions for a cluster

1. On five machines: do the steps work across machines, and does a depot with two cores, 8 GB of memory and a small disk survive the load
   that it has in a full storm? A shared 32-core machine has neither the idle cores nor the disk space for that.
2. At full size: how long do laptops wait when 120 depots gossip, merge, build snapshots and serve at once, and are the contents right? The 242
   replicas need about 1 TB of disk, and each merges 60 million edits.

## The harness

The [earlier harness](storm-rehearsals.md) embedded its depots and laptops, turned snapshots off, warmed the JVM and the page cache, and disconnected
after the backlog. It needed 600 machines, because every laptop had a replica. [The new one](../docs/storm.md) starts the shipped commands and only reads their files.

| Choice | Alternative | Why |
|---|---|---|
| One replica per depot; the other laptops are protocol clients | 3,000 replicas | A laptop that stays connected needs two cores for the whole storm |
| Simulated clients pull the log without pauses | They choose snapshots as a laptop does | The bytes are similar, but a snapshot's vector is inside a 4 GB file. So the reuse of snapshots by 25 laptops is untested |
| A push is timed in the depot's log | The laptop's stored receipt | That is written after a migration or merge |
| Each measured laptop saves once a second | Ten times a second | 120 transactions a second is the fleet's rate on a working day |

## Rehearsals on five machines

One depot and three laptops had two cores each. A fifth machine ran 2,997 simulated laptops, of which 22 pulled. The depot thus merged and served what it does in a full storm,
but also took all 3,000 pushes. **No rehearsal ran to its contents check;** each was stopped once it had shown its problems.

| | First | Second | Third |
|---|---|---|---|
| Code | Before this work | The same | With the [WAL bound](depot-load.md) and the prefix below |
| Depot's largest WAL | | 4,093 MB | 867 MB |
| Backlog of the laptop that connected at second 84 | | 14.0 s | 14.2 s |
| Backlog of the one at second 544 | | None after 270 s | 14.9 s |
| Backlog of the pinned one, with its replay | | 48 s | 61 s |
| The early laptop had every edit, after the last push | | 51 s | 158 s |
| The depot had every edit, after the last push | | Not within 218 s | 433 s |

The first ended after a minute with a full 8 GB disk: headquarters keeps a 2 GB base for each migration.

| Finding | Change |
|---|---|
| The storm's migration aborted one page merge. The SQL writer then took all of its edits, up to 2.8 million, and the depot applied nothing newer for 7 minutes | After an abort the SQL writer takes 4,000 edits, and four times as many after each further one |
| A late laptop changed to a snapshot after 2 MiB, so its backlog waited for the snapshot | It first merges a prefix of the log |
| A snapshot waits until the depot has merged its own stream. Behind a depot that lagged, laptops were idle for over 4 minutes | No snapshot is offered while an eighth of the backlog is unapplied; it was a half |
| A downloaded snapshot was followed by 180 s on one core, and over 100 s more after its commit. All five thread dumps, from the second period, were in `ConcurrentDeletes`, which scanned a table's row clocks once for each other site | One scan per table |

**A wrong guess** was that the SQL fallback had been a slow migration. A thread dump and `status` showed the cause.

## The backlog first, at any size

| Option | Verdict |
|---|---|
| Merge the first 500,000 edits, then change to the snapshot | A backlog of 540,000 waits for the snapshot |
| The depot finds the start of the rush from arrival rates | It needs a threshold that fits the benchmark, and a week's backlog has no such edge |
| Merge the log throughout the snapshot's download | Not built. On two cores each slows the other, and changed rows depend on the applied vector |
| **Merge the log for half of the snapshot's estimated time, while the depot builds it** | About 2 million edits at 2 GB, in parts that double. It needs no knowledge of where the backlog ends |

The price is that a laptop that ends up with a snapshot has merged those edits in vain, about 20 s on two cores, part of which overlaps the build.

## Failover

A depot that went silent during a round cost 4 to 5 s. A timeout of 1.5 s alone would end a healthy connection at each stall of a mobile link.
So after 1.5 s the device dials the other depots, and changes only if one answers while its own is still silent. That applies in a connection's
first 10 s; later, a loaded depot's late heartbeat could discard a snapshot's build. A depot that is catching up still holds a laptop for up to 8 s.

## The full run

It ran once, on `b41bbad4` plus the changes that became `175507f4` and `c2034811`, so without the later work on the merge and on snapshots.
All 242 replicas reached one digest, and all 122 laptops matched the reference model. Eight depots, their simulated laptops and one of their measured
laptops were cut off from second 120 to 240. Four other depots lost their unsynced writes at seconds 307 to 315, at about the time when their measured laptops
connected, and were restarted 60 s later.

| For 120 laptops, the time until | p50 | p99 | Maximum | Target |
|---|---|---|---|---|
| The push is durable | 3.4 s | 7.4 s | 21.8 s | |
| The backlog is queryable | 20.8 s | 40.9 s | 42.0 s | |
| The same, over that machine's warm baseline (median 5.9 s) | 3.5 | 6.8 | 7.5 | p99 0.9 |
| The same, over its cold baseline (median 6.8 s) | 3.0 | 5.3 | 6.3 | |
| The laptop has what its depot had when it connected | 196 s | 480 s | 488 s | 120 s |
| The watcher reports success | 260 s | 539 s | 544 s | |

| Measure | Result | Target |
|---|---|---|
| The seven laptops whose depot had a fault before they had the backlog | Medians of 4.8 s for the push and 23.2 s for the backlog. One push took 21.8 s | 2 s more than the others |
| A depot has every edit, after the last push | Median 95 s, at most 354 s | 30 s |
| One of the 73 laptops that had caught up has every edit | Median 130 s, at most 322 s | 30 s |
| 50,442 saves | None failed. Median 2.7 ms, p99 2.1 s, at most 8.2 s, counted from when each was due | None fails; p99 100 ms |
| A depot's WAL | At most 962 MB | 1 GB |
| A laptop's largest WAL | Median 4.6 GB, at most 11.8 GB | |
| Memory of a depot; of a laptop | At most 894 MB; 675 MB | |
| Backlog of the laptop with 2 million held edits; of the one with the corrected clock | 40 s; 18 s | |

| Observation | Cause |
|---|---|
| A laptop's first merge committed after 17 s at the median | In the rehearsals, a new watcher used 22 s of CPU time until then, and its migrations ended after 8 s. Each watcher connects as it starts, so none benefits from compiling while idle |
| 92 of 120 laptops needed a further merge for the backlog: a median of 21.3 s against 17.0 s | Probably the send order. After the first 500,000 edits the depot's own stream gets half of the bytes, which pushes the backlog's end out of the second part. After second 230, only headquarters' laptop needed one merge, and its own stream is the backlog's |
| No laptop loaded a snapshot | Probably the new rule of an eighth, since the median depot fell 10 million edits behind. Not isolated. So this run did not exercise the prefix, and does not show that the rule is right |
| One laptop's depot lost power as it connected. Its push took 21.8 s, just after its first merge | Probably the next Hello, which needs the replica's worker and queues behind the migrations and the merge |
| Saves stalled for 2 to 8 s a few times on most laptops | On the one laptop inspected, most stalls coincided with a growth of `data.db`, which is a checkpoint of several gigabytes. Who ran it is unknown |
| The WAL of the earliest laptops grew to 11.8 GB, past its limit of 4 GB, and they fell behind laptops that connected later | Restarts failed for minutes. The reader was not identified; the benchmark's own queries are short, but are not ruled out |

Depots keep up only for part of the storm. They have two cores for merging, 25 watchers and the network's tunnel, and the [WAL bound](depot-load.md) slows their merge.
