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
