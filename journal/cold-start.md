# Starting a command quickly

## Problem

A cold `syncline sync` counts against the reconnect time, and the demo starts dozens of JVMs. The
first demo took 48 s of its 60 s limit on a loaded machine.

## Options

Median and range of 11 alternating runs on a site with 41 nearly empty tables. AMD EPYC, 32 cores at a
load average of about 50, OpenJDK 17: read the figures as ratios. Each row adds to the one above,
except that the static archive replaces the dynamic one.

| Option | `status`, s | `sync` with nothing to do, s |
|---|---|---|
| Plain class path | 1.09 (0.98 to 1.19) | 1.61 (1.41 to 1.78) |
| SQLite and BoringSSL extracted once | 1.07 (0.96 to 1.22) | 1.51 (1.34 to 1.81) |
| Dynamic class-data archive | 0.94 (0.85 to 1.08) | 1.16 (1.06 to 1.40) |
| Static class-data archive (chosen) | 0.86 (0.76 to 0.96) | 1.06 (0.97 to 1.28) |
| C1 compiler only (demo and tests) | 0.72 (0.62 to 0.94) | 0.89 (0.82 to 1.03) |

- The dynamic archive came first. A class-loading log showed 172 picocli classes still read from the
  jar: they are Java 5 class files, which a dynamic dump skips. The static dump leaves 30.
- Extracting the native libraries gains little time. It stays because a killed process otherwise leaves
  its copy in the temporary directory.
- C1 alone is not the default, because `sync`, `digest` and `history` run long enough to need C2.
- `-Xverify:none` and excluding picocli's `java.sql` converters each saved about 5% of CPU time, within the
  noise. Neither was kept.
- In all rows: only the invoked subcommand is built, Bouncy Castle's jar is unsigned, and TLS and SQLite
  load on other threads. In one trace picocli finished at 0.30 s and TLS at 0.33 s, so a hand-written
  parser for `sync` would gain almost nothing.

## Choice

The launcher creates the archive on first use, by running real commands against a temporary fleet.
An archive belongs to one JVM build, so it cannot be shipped. `./syncline` builds the same directory
that the distribution archive holds and runs its launcher, so there is one way to start.

The demo runs its read-only checks in its own JVM and its children with C1. It then took 15 s and 26 s
in two runs on the loaded machine, and 36 s when confined to two of its busy cores.

## A cold sync of the full backlog

The sections above concern a command with nothing to do. With 500,000 edits, a cold `syncline sync` took 2.5 times
the baseline. About 2 s of that was the final checkpoint, which has [its own entry](exit-checkpoint.md). A CPU profile
showed the other surprise: the optimizing compiler (C2) used 5.8 s of CPU time, as much as the merge's thread.

Seconds until the result is printed, three alternating runs on an idle 32-core AMD EPYC virtual machine, with the
files on tmpfs. The baseline took 2.58 s there, on the disk. Runs differ by 0.3 s, so only the CPU time and the
two-core figures are decisive.

| Option, each by itself | 32 cores | CPU time in user mode | 2 cores | Kept |
|---|---|---|---|---|
| Default | 4.13, 4.42, 4.45 | 10.3 to 11.8 | 5.36, 5.33, 4.41 | |
| C1 only | 3.85, 4.23, 4.47 | 4.7 to 5.7 | 5.11, 4.35, 4.07 | In the form below |
| Less inlining in C2 | 4.39, 6.81, 4.61 | 7.8 to 10.4 | 5.32, 4.38, 4.77 | No |
| Lower thresholds for C1 | 4.49, 5.10, 4.12 | 11.0 to 12.9 | | No |
| Parallel collector | 4.25, 4.31, 4.32 | 9.7 to 11.1 | | No |
| Huge pages for the heap | 4.40, 4.17, 4.17 | 9.7 to 10.5 | | No |
| Huge pages and 64 MB of padding in `malloc` | 4.12, 3.95, 4.26 | 10.1 to 10.4 | | No: Linux only, and it would help the baseline as much |

C1 has no SHA-256 intrinsic: 300 MB took 3.3 s instead of 0.4 s, which would have added 20 s to a catch-up by
snapshot. So `conf/one-shot.options` gives C2 a node limit at which it abandons every method at once, and lifts the
limit for the digest classes. A compiler directives file can say the same, but makes the JVM print a line. On four
busy cores:

| Compilers | Seconds | CPU time in user mode | 5 million edits, one run |
|---|---|---|---|
| Default | 6.84, 5.95, 6.27 | 11.3 to 12.0 | 37.3 s |
| C1 only | 5.62, 5.22, 5.82 | 6.2 to 7.1 | 39.5 s |
| C2 for the digests only (chosen) | 5.96, 4.69, 5.94 | 6.2 to 7.6 | 42.4 s |

A long backlog loses up to 14%, so `sync --watch` keeps the default.

Configuring the logging on another thread (its service lookup opens all 47 jars) and compiling string concatenation
without `invokedynamic` together took an idle sync from 639 to 599 ms (means of 12 runs, four busy cores).

**What remains.** In one trace on four busy cores, the merge wrote its first row 1.3 s after the start: 0.25 s for the
JVM, picocli and the site's keys, 0.15 s to open the replica and connect, 0.55 s for the seal's encoding and the
migrations, side by side and mostly interpreted, and 0.35 s to commit the seal and to hash and decompress the
backlog. A warm process needs about a third of that.

## JDK 25, its AOT cache, and the heap

These are runs of a cold `sync` with 495,000 edits on a 690 MB replica, alternating, with four processors declared to the JVM.
The machine was shared, at a load average of about 15 on 32 cores. The AOT cache was trained by the same commands as the class-data archive.

| Option, each by itself | Seconds until the result | CPU time in user mode |
|---|---|---|
| JDK 17, as shipped | 2.67, 2.52, 2.66 | 7.1, 6.7, 7.4 |
| C1 only | 2.46, 2.95, 2.42 | 6.2, 7.1, 6.4 |
| JDK 25 with the class-data archive | 2.60, 2.63, 2.61 | 7.3, 7.3, 6.9 |
| JDK 25 with an AOT cache | 2.67, 3.36, 2.65 | 7.6, 8.1, 7.6 |
| `-Xms400m -Xmn128m`, against 2.43 and 2.89 s in its two runs | 2.61, 2.70 | 6.9, 7.3 |

An earlier experiment had suggested that the AOT cache saves a fifth. Against the archive it saves nothing, so it was not adopted.
Of about 9 CPU seconds, the merge's threads and the replica's take 5.1, C1 1.3, and the collector 0.95.

## The first large sync of a watcher

A laptop's application has usually been running offline before it reconnects, so its JVM is started but has compiled none of the merge.
The benchmark hid that, because it discarded the first run. Its variant `watch` now starts the shipped process offline and times its first round.

The workload is that of the previous section, on the shared machine at a load average of about 45. Wall time varied by a factor of two, so compare the CPU time.

| Option | CPU seconds of the round | Of which C2 | Seconds | CPU seconds before it |
|---|---|---|---|---|
| No warm-up | 12.5, 10.9 | 2.8, 2.9 | 3.5, 4.2 | 3.6, 3.4 |
| **Twelve merges of a synthetic backlog while idle** | 5.9, 6.0 | 1.4, 0.7 | 2.5, 2.9 | 13.5, 13.7 |
| The same without uncommon traps (`PerMethodTrapLimit=0`) | 5.7, 6.0 | 1.3, 0.6 | 1.6, 2.5 | 13.4, 12.9 |
| The same with `CompileThresholdScaling=0.3` | 6.5, 6.6 | 1.8, 1.7 | 1.5, 3.1 | 16.1, 14.9 |

The guess that the real rows would hit many uncommon traps was wrong, so no JVM option changed. A backlog made of the site's own schema was not built:
it would need valid values for arbitrary constraints. The goal of a few CPU seconds for the warm-up is missed; it takes ten.

The warm-up left 70 MB of garbage in the old generation, and the merge then paused for a full collection of 126 and 214 ms in two runs. The watcher now collects
afterwards, and two further runs had no such pause. The driver does not, because the heap is its application's.

One run of the whole benchmark, on four cores that other work also used, gave these figures. The baseline took 4.7 s.

| Variant | Seconds | CPU seconds of the round | CPU seconds before it |
|---|---|---|---|
| The second sync of a process | 5.2 | 8.3 | |
| `watch` | 5.7 | 8.2 | 18.8 |
| `watch_writer`, whose slowest save took 563 ms | 6.2 | 10.0 | 18.8 |
| `watch_default_jvm`, which reached 1,032 MB | 5.1 | 13.0 | 31.9 |
| `cold`, until queryable | 9.3 | | |

**What remains.** In one trace of 1.7 s, the merge's threads started after 0.7 s: 0.2 s for TLS and control records, which the warm-up does not run, 0.05 s for
the seal, 0.27 s for the migrations and 0.15 s to read the backlog. Warming the protocol would take a depot on a listening socket in the user's application.

## Delegating a round

The `sync` command passes its round to a watcher through files. A socket file would break tools that copy a site's directory, and a TCP port would need authentication.
Only complete rounds are reported that way. The command repeats any other, so its errors and exit codes need no encoding, but an unreachable depot is tried twice.
One delegated run took 2.1 s from the command's start to its exit; cold runs, which were not alternated with it, took 2.4 to 2.9 s until their result.
