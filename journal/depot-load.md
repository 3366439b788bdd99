# Two limits of a loaded depot

Both were measured on a 32-core machine that ran other work, in single runs. The load differed so much that only the CPU times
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
