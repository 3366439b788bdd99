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
