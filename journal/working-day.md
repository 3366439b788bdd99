# The working day: batching, packing and pacing

## Problem

At 550 edits a second in 123 transactions, a watching laptop verified, fsynced and merged each transaction by itself.
The table is `bench working-day --seed 2`, three alternating runs each, on four shared cores of a machine with a load
average of 20 to 70 on 32. The laptop and its depot are real processes. The other 120 depots are one generator that signs
their streams and connects as a gossip neighbour.

| Measure | Before | After | Target |
|---|---|---|---|
| kB written per edit | 24.6, 25.4, 25.8 | 13.1, 13.1, 13.1 | 8, missed |
| Percent of a core | 57, 64, 65 | 10.0, 10.6, 10.5 | 5, missed |
| Fsyncs a second | 122, 137, 139 | 1.6 each | 2 |
| Visible at p99, s | 0.14, 0.06, 0.05 | 1.57, 1.57, 1.61 | 2 |
| Failed deferred transactions, percent: quiet, back to back | 64 each | 2.3, 0.7, 1.2 | 1, missed |
| Quiet, 10 ms apart | 48 each | 0.2 each | 1 |
| Quiet, 100 ms apart | 1.5, 0, 0 | 0.7, 0, 0.7 | 1 |
| Quiet, 0 to 100 ms apart | 24, 13, 16 | 0.7, 0.4, 0.7 | 1 |
| Busy, back to back | 73 each | 7.6, 5.5, 7.5 | |
| Idle wakeups a second | 319, 304, 310 | 43, 41, 48 | 50 |
| The depot's percent of a core | 75, 80, 83 | 47, 51, 50 | |
| `bench latency`, p50 and p99 in ms | 20/29, 24/37, 24/251 | 18/46, 24/39, 18/30 | unchanged |

One run with `--driver`, the JDBC driver on default JVM options, gave 13.1 kB, 15% of a core, 1.6 fsyncs, 1.6 s, 1.1%
failed back to back, and 57 idle wakeups.

Two meters were wrong at first. The kernel's `write_bytes` gave 606 kB an edit, most likely because it counts a whole
large folio for one dirty page; the benchmark counts the bytes of write calls. Under strace an idle laptop woke 1,867
times a second, so `--count-fsyncs` is a separate run, and the table's fsyncs are from `perf stat`.

## Batching

The depot batches, because a device that batched by itself would still wake for and verify every range. A leaky bucket
decides: 20 advances a second, and a burst of 200. The period of 1.5 s is the longest that leaves the merge room within
2 s. A flag on each range tells the device that another follows, so a delivery has one fsync.

| Step | kB per edit | Fsyncs a second |
|---|---|---|
| Deliver every 1.5 s | 15.7 | 3.3 |
| Checkpoint at 4,000 frames instead of 1,000 | 13.1 | 1.6 |

The second row also has a change that avoids a savepoint's temporary file in `log.db`. A threshold of 8,000 would save
another 0.6 kB by a replay of the trace, but a plain client's commit can have to run that checkpoint.

8 kB is out of reach at 2 s. One merge of 825 edits dirties, per edit, 0.96 table pages, 0.45 index pages, 0.21 pages of
applied chains and 0.07 of row clocks. The application's pages alone are 5.7 kB in the WAL, and a checkpoint of even 30 s
writes 1.0 page per edit again. Smaller pages or a longer period remain.

The CPU profile is flat: 44% merge, 20% checkpoint, 10% signatures, 9% compiler, 8% event loop. After three minutes, on
a 100 MB replica, the total was 7.6% of a core.

One run of 0.4.0 on a 670 MB replica, under a profiler, wrote 11.9 kB per edit and took 12.6% of a core, with a p99 of 1.57 s. The profile is
still flat: 32% merge, 24% compilers, 9% event loop, 6% signatures, 6% checkpoint, 3% compaction of row clocks. Without the compilers
and the signatures it would be 9%, so no single change reaches 5%.

## A plain client's deferred transactions

Any commit between a client's read and its write fails it at once. One local edit caused three: the seal, the receipt,
and the merge that moves the vector past the returned batch.

| Option | Result |
|---|---|
| Lock the WAL's read marks, so that no client starts reading during a seal | Not built. POSIX locks belong to the process, so unlocking would release SQLite's own |
| Seal into another file | Not built. Recovery would have to replay seals around later merges |
| Defer the receipt and the vector; delay the seal if two commits are under 40 ms apart | 4.3% back to back, 2.6% at 10 ms, 13% with random pauses, at a load average of 100 |
| **The same, with a leaky bucket of 12 commits a second** | The table above |

The rest is the seal every 1.8 s, which costs one failure and another for each 5 ms of its lock. A client that commits
at random times, fewer than 12 times a second, is sealed at once and by estimate still loses 1% per commit a second.
That case was not measured. The cost: a burst of three or more commits is pushed up to 0.3 s after its end.

## Idle wakeups

A poll cost three wakeups. A directory watch now starts the polls, which back off to 0.5 s. The event alone is not
enough, since a commit becomes visible after its fsync and that raises no event. The watch is cancelled at its first
event; renewing it every millisecond took a fifth of the process's CPU under a busy client. A commit that no event
announced restores the 10 ms poll, which covers systems whose watch service polls. Only Linux was run.

## Packing

Bytes per edit for batches of one transaction, which are 94 uncompressed:

| Form | 64 KiB, zstd 4 | 256 KiB, zstd 4 | 256 KiB, zstd 16 |
|---|---|---|---|
| As stored | 47.4 | 45.5 | 42.2 |
| Predecessor hashes apart | 46.7 | 45.4 | 41.1 |
| **Runs of printable ASCII apart** | 44.7 | 43.7 | 39.1 |
| Both | 44.1 | 43.0 | 38.5 |

Separating text needs no knowledge of the batch format. The workload's text has only 52 words, so real data will differ.
A stream gets one transaction a second, so packing at append time finds nothing to join: a background job replaces
384 KiB of records at a time, about once a second. With 2 million edits on four streams, appended in one process, the
file has 39.4 bytes an edit. The benchmark's 566,000 edits on 120 streams give 53, against 149 before, because each
stream keeps an unpacked tail of up to 384 KiB.

With 120 streams and 3,000 authors, a cold pull of 500,000 edits has 40 bytes an edit and takes 0.7 s of a 6.3 s sync.
The whole sync did not get measurably faster: 7.0, 6.6 and 9.9 s against 8.3, 7.7 and 7.2 s.

Tiny batches miss their target of 1.3 times large ones. A cold `bench reconnect` on an idle four-core machine, with files
in memory, took 3.99, 4.35 and 4.17 s against 3.04, 2.72 and 2.69 s: 1.53 times. At half scale on the shared machine,
not alternating and under unequal load, the ratio was 1.57 before and 1.46 after. Tiny batches have twice the bytes,
and the laptop must hash and fold 111,000 of them, where the author of a large batch has folded it already.

## Own batches

The depot sends references, and the range's signature proves that the device filled in the right bytes. After pushing
300 MB of photos, the next sync received 95 kB instead of 300 MB in all three runs. On loopback it is no faster, 7 to
10 s both ways, because the device still hashes and stores the bytes.

A job saved offline before 100 MB of photos reached another laptop after 6.8, 6.8 and 4.7 s instead of 14.1, 11.8 and
9.3 s. The last photo took longer: 15.6, 15.5 and 12.4 s. The job still waits until the whole outbox is sealed. A plain
client leaves no commit boundaries, so an offline watcher records them; with no sync process there is one batch.

## Bookkeeping

| Item | Size |
|---|---|
| A site that writes | 2,053 bytes |
| A site idle for 35 days | 57 bytes. Its last batch must stay, since it can return after any absence |
| A closed stream | 19 bytes: 119 kB for a year of weekly restarts of 120 depots, and then 1.4 to 3 ms per read of the vector |

Shrinking a chain with UPDATE freed no page; it takes a DELETE. Closed streams still stay for ever. Continuing a stream
after a restart would fork it after a disk rollback. Removing one needs a fleet-wide agreement, and collection compares
those vectors.

| Maintenance job, one run | Longest transaction |
|---|---|
| Trim 4,000 chains | 9 ms |
| Delete 20,000 small own batches; one of 300 MB | 19 ms; 12 ms, and 225 ms before it was divided |
| Purge 300,000 conflicts; dropped values | 26 ms; 6 ms |
| In `log.db`, with fsync and checkpoint: truncate; store a pack | 33 and 46 ms; 99 and 166 ms, in two runs |

## Two orderings that stay unenforced

**Two copies of one site that both write.** A predecessor below a chain's floor counts as applied, even if it belongs to
the other copy and has not arrived. A disk clone cannot know that it forks, so it cannot mark a batch, and recognizing
one of n forgotten hashes takes memory that grows with n. A complete fix is an entry that names the predecessor's stream
and offset. It was not built: a lost predecessor could then block a whole stream.

**A restored copy** continues from its old head, so its next transaction can appear before those that the original wrote
after the backup. Moving the head onto the pulled batches was rejected. Batches are unsigned, so a stolen depot could
forge one, and its revocation would then block all later edits of the device. A round also seals before it merges, so
edits made before the first sync would still fork.
