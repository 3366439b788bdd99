# The compiler of a watcher's first merge

## Problem

A new `sync --watch` on two cores spent 4 to 5 of its 17 CPU seconds in the optimizing compiler (C2), whose code came too late for the backlog. With the quick compiler (C1) alone, warm merges cost
6.4 CPU s instead of 5.0, and the totals break even at 2.5 million edits. A watcher in a storm merges 60 million, so it needs C1 first and C2 later.

## Options

The method is that of [the cold laptop](cold-laptop.md), after its first two changes. Plain SQLite took 5.2 s.

| Option | Seconds | CPU seconds | Can C2 start later? |
|---|---|---|---|
| Both compilers | 10.2, 9.5, 9.5 | 18.2, 17.2, 17.2 | |
| C2's thread in `SCHED_IDLE` | 12.9, 9.4 | 22.5, 17.8 | Yes |
| The same, and no profiling while C2 has a queue (`Tier3DelayOn=0`) | 12.6, 10.1 | 24.2, 19.0 | Yes |
| The same priority, with C1's profiling options off | 10.2, 9.6 | 18.4, 18.1 | Yes, with worse code |
| C1 with invocation counters only (`TieredStopAtLevel=2`) | 10.4, 10.0 | 16.2, 16.7 | No, but it bounds every scheme that can |
| The options of a single `sync`, with C2 for SHA-256 only | 8.8, 7.9 | 14.0, 13.2 | No |
| **C1 only** | 8.3, 8.3, 9.0 | 13.2, 13.4, 14.5 | No |

The guess that an idle-priority C2 would be free was wrong. Code that can still be promoted counts its calls, and two threads that run the same methods contend for those counters. That alone costs as much as C2.
Code without counters is never promoted. A compiler directive that excludes a method marks it for good, and `TieredStopAtLevel` is not a manageable flag. So the JVM has to be replaced.

| Handover | Verdict |
|---|---|
| The launcher runs one JVM and then the other | The shell would have to forward signals, and SIGKILL would leave the first running |
| Exit, and let the service manager restart | A watcher in a terminal has none |
| **`execv` of the launcher** (`ProcessHandover`) | The process id and the standard streams stay |

## The handover

The launcher selects C1 for a watcher whose `data.db` has 256 MiB. That JVM ends after the first part of a pull, or the first complete round. It leaves the depot paused and keeps pushing until the merge's checkpoint has ended,
because nothing would keep an application's save from copying those frames afterwards. The second JVM reconnects and continues the pull.

The first version lost a SIGTERM that arrived after its last check, because the JVM's handler only queues a signal. That seemed a tiny window, but loading JNA lay inside it, and a test hit it at once.
The stop signals now get their default action 100 ms before that check.

An initial heap of 480 MB saved 0.25 CPU s of full collections, and raised the memory from 420 to 530 MB. It was removed again, because the storm's virtual machines take 0.4 CPU s to touch that much fresh memory.
More inlining in C1 cost 0.8 CPU s and gained nothing.

## A watcher that has been offline

The first version also handed over after a failed round, so that [the warm-up](cold-start.md#the-first-large-sync-of-a-watcher) would prepare optimized code. On two cores that was worse than a cold process:

| From the connection until the backlog is queryable; load average 130 to 170, plain SQLite 5 to 6 s | Seconds | CPU seconds |
|---|---|---|
| Both compilers, after the warm-up | 11.9, 15.1 | 20.9, 21.2 |
| **C1 only, after the warm-up** | 6.9; with other processes on its cores 9.0, 14.6 | 10.7, 11.1, 11.2 |
| A new process with C1 only, from its start | 8.8, 8.5, 8.5 | 14.8, 13.9, 14.3 |

C2 took another 3.8 CPU s during the round, so the synthetic backlog leaves much of the real one uncompiled. The first JVM now stays until a depot has answered.

## What remains

- Windows has no `exec`, and the JDBC driver does not own its JVM. Both keep both compilers. With the JVM's default options the driver took 15.9 and 16.7 s, of which C2 used 9 to 10 CPU s.
- A watcher whose first round was small has both compilers at its first large backlog, like the table's first row. Handing over only when more than a first part remains would serve it, at the price of C1 for comparisons and snapshots.
- The rest of a long pull starts a few seconds later, and C1 compiles it again.
- Under C1, a record's generated `equals` and a capturing lambda go through method handles, and cost 50 to 100 ns. Code that runs for each row should avoid both.
