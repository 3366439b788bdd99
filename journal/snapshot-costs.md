# Where catch-up, backup and join spend their time

These profiles are of `5418c24f`, with Flight Recorder, on a shared 32-core machine at a load of 10 to 16. Times of methods are sampled wall time, from one run each.
The gain of a lever is at most the time shown. [The last section](#what-was-built) has those that were built.

## Catch-up

`bench catch-up --gigabit --scale 0.05 --sources SNAPSHOT --repeats 2` on four cores: 4 million missed edits, 90 MB received, 20.9 and 19.7 s.

| Rank | Cost | Seconds | Lever |
|---|---|---|---|
| 1 | `SnapshotCrossCheck`, on one thread: 3.0 to hash both files, 5.8 to read each differing row by key from both | 10.2 | Verify a snapshot once at the depot. On the device, skip a row whose clock has a write that the device lacks, and scan tables in parallel |
| 2 | Before the download: start, migrations, seal and push, and 2.2 s for merging a part of the log that the snapshot then replaces | 6.2 | Choose the source before that merge, and download during the push |
| 3 | The download. The depot compresses for 8.5 thread-seconds in three runs, and writes the snapshot in 1.5 | 1.6 | The link needs 0.7 |
| 4 | `StagedLoad` | 1.2 | None needed yet |

After a long absence nearly every part differs, so the hashing that was meant to skip rows only precedes their comparison. The guess that the hashing dominates was wrong.

## Backup

A depot with a `data.db` of 225 MB and a log of 96 MB: 3.7, 3.6 and 3.4 s, including the start of the JVM and the recorder. Copying and syncing `data.db` took 0.14 to 0.19 s.

| Rank | Cost | Seconds | Lever |
|---|---|---|---|
| 1 | The integrity check of the copy, one table after another | 0.9 | Check tables in parallel, during the compression |
| 2 | SQLite's backup of each file to a scratch copy | 0.9 | Use `LiveFileCopier`, without an fsync of the copy |
| 3 | Compression, on four threads | 0.3 | Start with the first finished file |

## Join

A device from that depot, over loopback: 4.8, 4.3 and 4.0 s, with the same start. The depot's share was not profiled.

| Rank | Cost on the device | Seconds | Lever |
|---|---|---|---|
| 1 | Verifying the signatures of the control records, on one thread. It grows with the fleet, not the file | 0.8 | Verify in parallel, during the download |
| 2 | Erasing dropped values, which scrubs the whole file a second time | 0.4 | Erase once at the depot |
| 3 | Installing the capture triggers | 0.2 | Fewer triggers |

## What was built

Old and new ran alternately, three times each, with `-XX:ActiveProcessorCount=4` on a busy machine. The workloads are those above, a twentieth of the full size.

| Change | Old | New |
|---|---|---|
| The cross-check finds differing columns with one SQL join for each table, in parallel, and reads only the rows that the clocks do not explain | Catch-up in 16.3, 15.5 and 16.2 s; 26.6, 26.6 and 27.0 CPU seconds | 12.8, 7.6 and 7.5 s; 17.5, 20.4 and 19.9 CPU seconds. Tests ran beside the first |
| A backup copies plain files, and checks tables in parallel during the compression. These were not timed apart | 3.1, 3.4 and 3.2 s | 1.5, 1.6 and 1.6 s, at about the same CPU time |

Verifying a snapshot once at the depot was rejected. Rows have no checksum, so the depot alone cannot see a flipped bit, and the laptop can have the last intact copy.

The first parallel version read through new connections, which do not see a migration that commits together with the snapshot. That load now uses its own connection.

A save to a table with a local trigger now repeats the staging, up to three times, from the same download. Continuous saves to such a table still discard it.

Of the remaining 7.5 s, 4.3 pass until the download ends and 3.1 in the check and the load. A join of a 92 MB file takes 2.0 to 2.4 s, and its profile has no dominant method; it is unchanged.

## At a larger scale

These are single invocations of the unreleased 0.4.0, on a shared 32-core machine at a load near 20. The contents were right. No profile was recorded, and 0.3.0 did not run alternately with them.
`backup` and `join` were not timed in these runs.

### Catch-up

`bench catch-up --gigabit --scale 0.25 --sources AUTOMATIC --repeats 1` took 22.9 s and 39.5 CPU seconds for 20 million missed edits. The laptop and the depot shared four cores, and their files were on tmpfs.
The laptop received 446 MB and used 570 MB of memory. Its slowest save took 0.49 s.

| Phase, from the benchmark's events | Seconds | Roofline |
|---|---|---|
| Until the snapshot starts to arrive | 6.6 | Not computed |
| The download | 5.4 | The link needs 3.6 |
| After the download: the cross-check, the load and the end of the round | 11.0 | Not computed |

**The target of 25 s at full size is almost certainly missed**, because a quarter of the size nearly uses it up. If the last two phases grow linearly, the full size takes
72 to 92 s, depending on the first. That is an extrapolation. The link needs about half of the target, so the other phases must overlap the download. The last is the largest, and should be profiled first.

### A full-text index

`bench reconnect --full-text-index --scale 0.5 --repeats 2`, on the disk: a warm sync took 8.0 and 8.9 s, and the baseline 1.5 and 2.4 s, a ratio of 4.3.
The syncs used 8.0 and 8.2 CPU seconds, so about one core. One table with a local trigger sends every table of its batches to the SQL writer.

**That baseline has no full-text index**: `Fixture` creates it on the laptop only. So the benchmark cannot show whether a sync is as fast as plain SQLite with the same index, which is the target.
It needs `FullTextIndex.createIndex` on the plain file too. The baseline writes one row with each statement, which is [slow with FTS5](local-trigger-queue.md#firing), so a fair one must also batch them.
