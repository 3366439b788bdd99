# Three limits of a loaded depot

They were measured on a 32-core machine that ran other work, mostly in single runs. The load differed so much that only the CPU times
can be compared, and those only roughly.

## The WAL

A depot's WAL reached 4 GB in the storm, and the aim is 1 GB. `bench ingest` merges 10 million logged edits into the 2 GB replica.

| Variant | Largest WAL | CPU | Wall time | Load average |
|---|---|---|---|---|
| As shipped: up to 2.8 million edits a commit | 3,493 MB | 125 s | 37 s | About 10 |
| 600,000 edits a commit, and a restart of the WAL above 100 MB | 3,806 MB | 186 s | 70 s | About 50 |
| The same, waiting up to 30 s for readers before each restart | 784 MB | 209 s | 138 s | About 95 |

**A wrong guess** was that smaller commits suffice. The restart waits about half a second for readers, and that was too short. The likely reader is the
content comparison that follows a depot's start; it was not isolated.

The third variant meets the aim, and was at first not adopted. The pages of a commit saturate at the size of the file, so smaller commits write the same
pages more often, and a restart lets no checkpoint overlap the next merge. At 21 µs of CPU an edit, two cores would need over ten minutes for
a storm's 60 million edits, so depots would no longer converge with its end. Three more gigabytes of disk seemed cheaper.

A bound without that cost needs commits that are divided by table instead of by edit, which would show parts of transactions, or
pages written to free space in the database file instead of to the WAL.

The bound was adopted later, because a full disk stops a depot, while a late merge does not stop it from serving its log. Each commit is sized from the
frames of the previous one, to 875 MB. In [two rehearsals](storm-defaults.md) on an otherwise idle two-core machine, with 100,000 edits arriving each second:

| | Largest WAL | Edits merged per second |
|---|---|---|
| Unbounded | 4,093 MB | 100,000 for the first 150 s; an unrelated stall followed |
| Bounded | 867 MB | About 88,000 for the first 150 s, and about 55,000 late in the storm |

So the prediction held: the bound costs a two-core depot its convergence within 30 s. The runs were single, and machine speeds vary.

## Many watchers

`RangeSender` reads and encodes each stream's new entries for each watcher. With 100 watchers and 1,200 transactions a second on 1,000 streams,
`bench fan-out` took 56 s of the depot's CPU for 10 s of load, at a load average above 140. Of 1,930 profile samples:

| Work | Share |
|---|---|
| Reading records | 22% |
| Joining and encoding them | 24% |
| The rest of `RangeSender` | 20% |
| Netty's threads, with TLS | 22% |
| Verifying and merging the entries | 6% |

So two thirds is the sender's work, which is equal for all watchers. Encoding each period once would remove it, but 1,000 watchers on two cores also need
fewer frames than one for each stream and watcher. Neither is in the product yet.

A prototype encodes each period once, queues those periods behind a watcher's unsent intervals, and joins small frames before TLS. In single runs on a busy machine:

| Variant | Watchers | Depot CPU for 10 s of load | Delay, p50 and p99 |
|---|---|---|---|
| As shipped | 100 | 54 s | 10.5 s, 17.8 s |
| Periods of up to 1 MB are shared | 100 | 28 s | 1.2 s, 2.1 s |
| The same | 1,000 | 312 s | 50 s, 64 s |
| Up to 4 MB | 1,000 | Stopped at a timeout | |

With 1 MB, stack samples still showed reads for single watchers, so periods are probably larger. With 4 MB they showed only the one thread that copies and encrypts.
A megabyte every 1.5 s for 1,000 watchers is over 5 Gbit/s, so the next step is fewer bytes, or partitions.

The depot used to report health meanwhile. `DeliveryLag` now follows a sample of each watcher's unsent intervals until all of it is sent. The time
since the queue was last empty would have been simpler, but a busy depot's queues are never empty. The depot reports a problem only if most
watchers lag, and at least two, because one can have a slow link of its own.

### A second prototype

It is **not in the product**, because speed changes wait for the open wrong answers. The depot keeps ten seconds of advances, and encodes each when the first
watcher needs it. A watcher has a cursor into them. Its unsent intervals still decide what it gets, and it reads for itself only a large range, its own batch,
the end of a part, or what has left the cache. With 100 watchers, in alternating runs at load averages of about 15 to 45, with unrestricted cores:

| Variant | Depot CPU for 10 s of load | Delay, p99 |
|---|---|---|
| As shipped | 67, 69, 65 s | 5.7, 4.0, 6.1 s |
| Each advance is encoded once | 25, 25, 26 s | 1.7, 1.6, 2.8 s |
| The same, and small frames are joined before TLS | 25, 28, 28 s | 2.1, 1.7, 1.6 s |

An earlier pair, beside another benchmark, was worse for both: 76 s and 24.2 s as shipped, and 33 s and 9.0 s with shared encoding.
Joining frames gained nothing at this size. The prototype did not run with 1,000 watchers or on two cores, so that target is still missed.
`LiveForwarder`'s period alone takes 1.5 of its 2 s.

### Shared reads

This one is in the product. Watchers that have finished their round ask for the same intervals with the same size limit, so `RangeCache` remembers the latest 16 MB of encoded reads, and the arrival
index of each interval. It needs no cursor and no second sending path, and a watcher gets the bytes that its own read would have given. The author of a large batch reads that interval for itself, since it gets references.
Rounds do not use the cache: their backlogs differ, and would evict the live intervals.

`bench fan-out --scale 0.01 --rate 150 --seconds 10 --depots 120`, with the depot and its 1,000 watchers together on four cores of an idle machine, in alternating runs:

| Variant | Depot CPU for 10 s of load | Delay, p50 | Delay, p99 |
|---|---|---|---|
| Each watcher reads for itself | 51, 55, 53 s | 5.0, 6.2, 5.1 s | 9.4, 11.6, 10.1 s |
| Shared reads | 16, 18, 16 s | 1.2, 1.2, 1.1 s | 1.7, 1.9, 1.7 s |

## Overload

The aim is to serve 3,000 simultaneous rounds first come, first served, with half the median wait. **It is missed.** A depot serves 1,000 rounds, which share
its readers equally, and refuses the others, which retry at random.

A prototype, also not in the product, queues up to 2,000 further handshakes for up to 30 s. It gives each backlog read of a round to the part that was requested first, and
leaves the share of gossip unchanged. Together, the two prototypes passed the sync module's 292 tests and 100 simulator seeds. No gain was shown for this one. In single runs of
`bench connections --devices 3000 --scale 0.1` on a busy machine:

| Depot | The benchmark's clients | Result |
|---|---|---|
| As shipped | As shipped | Failed: "the connection was closed" |
| As shipped | Retry a lost handshake three times | Waits of 15 s at p50, 137 s at p99 and 187 s at most |
| Prototype | The same | Failed: "no answer for 60 heartbeats" |

Neither failure was isolated, so the second can be a defect of the prototype. The first is probably the limit of 2,048 TLS handshakes, above which the oldest is closed.
A queue of rounds cannot order connections that have not authenticated, so the next attempt should begin there.
A laptop now [retries a handshake that the depot has closed](bugs/evicted-handshake-fails-sync.md).
