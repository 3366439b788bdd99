# Two test tiers

## Problem

`mvn verify`, the README's test command, took 67 minutes on two cores. It started one test JVM per four cores, so a laptop ran
every class in sequence. `.ci/run` took 24 minutes on 32 cores, ran Maven before the black-box scripts, and stopped at the first failed phase.

On a shared 32-core machine the test classes took about 3,250 s in all: 1,330 in `syncline-sim`, 770 in `syncline-cli` and 760 in `syncline-storage`.
Most of that was in tests of many seeds, large values and real processes.

## Options

| Option | Result |
|---|---|
| Lower every seed count and size | Not built. It drops checks, and several tests assert that their seeds reach each rare case |
| A property that scales the seed counts | Not built. CI would run the first seeds twice, and each test would need its own range |
| **A JUnit tag, `full`** | Chosen. The tiers are complementary by construction, and no test changes. Every method of five seconds or more has it, and so do the slowest classes |
| **One test JVM per core** | Chosen. `.ci/run` keeps one per four cores, because the scripts run beside it |
| **The quick compiler and the serial collector in the quick tier** | Chosen. Two storage classes took 44 CPU seconds instead of 65, Maven included, in the same wall time. That is one run of each, and the two options were not timed separately. The full tier keeps the JVM's defaults |

So that the quick tier still runs the simulator and the generated histories, it has a few seeds of each that the full tier lacks.

## Measurement

The guess was that tags alone would give five minutes. With the first set of tags and default JVM options, `mvn verify` with an empty Maven repository
took 12 min 22 s and 31 CPU minutes on four cores. Those were shared, on a machine with a load average of 70 to 100 on 32 cores. Four idle cores
would have needed about eight minutes or more, which left no margin. The JVM options and further tags followed, and the tier has not been timed with them on four cores.
On 32 cores, beside the other phases of `.ci/run` and other work, it took 507 s, the full tier 914 s and the black-box scripts 1,198 s.

## `.ci/run`

[One queue](ci-duration.md) has since replaced this order. Three sequences ran at once: Maven's tiers and the examples; the upgrades and generated migrations; and the black-box scripts, longest first.
The two tiers share the `target` directories, so they do not overlap. Maven skips the modules after a failed one, even with `--fail-at-end`,
because each depends on the one before. So CI tells it to ignore test failures, and fails the phase on any error in its log.

## Planted bugs

`syncline-sim/planted-bugs/run` uses the `simulate` command and `HistoryCommand`, so the tiers do not affect it. On release 0.3.0 it caught
17 of the 18 bugs: 16 by seed 73, and `snapshot-join-misses-collected-edits` at seed 415.
`P1-log-without-fsync` violated P3 at seed 1, but not P1, which the script requires, in about 370 seeds. That run was stopped before the default of 3,000.
