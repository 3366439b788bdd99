# The duration of CI

## Problem

`.ci/run` took 30 minutes on 32 cores. 24 random scripts took 22 s, 19.7 CPU seconds and 13 JVM starts each on one core, and there were 1,217.
They started only after four earlier releases had been built one after another, and the full tier tested its modules in sequence, in 914 s.

| Command | Share of the scripts' CPU time | CPU seconds per call | In a warm JVM |
|---|---|---|---|
| `sync` | 29% | 1.28 | |
| `serve` | 28% | 3.45 | |
| `join` | 13% | 1.53 | 0.10, from a snapshot file |
| `enroll` | 8% | 0.99 | 0.02 |
| `init` | 7% | 1.40 | 0.12 |
| `status` | 2% | 0.77 | 0.02 |

## Options

| Option | Result |
|---|---|
| **One warm JVM per job for the harness's `init`, `enroll`, `join`, `status` and `fleet`** | Chosen. A script's own calls, and every call with another environment, umask, limit or launcher, keep their process. So the 257 scripts of `support/clocks.py` mostly gain nothing |
| One warm JVM per script | Not built. Its start would cost about half of the gain |
| `sync` in the warm JVM | Not built. It is the largest remaining share, but its process is what the scripts test |
| **One queue for phases and scripts, by critical path** | Chosen. Only the 63 scripts that run an earlier release wait for those builds, which run concurrently |
| **Three builds for the full tier, without the linters** | Chosen. Maven tests a module only after those that it depends on. Each build compiles the sources again |
| **At most six scripts of `memory/` at once** | Chosen after a first run, in which the longest scripts started together and used about 30 GB of disk |
| A lower priority for short scripts | Not built. Their timeouts are in wall time. Servers keep their own sessions, to which Linux's autogroups give priority, so their heartbeats are on time under load |

JVM options of the scripts that `timed-scripts.txt` does not list, as CPU seconds of a one-row `sync`. Each is the median of four alternating runs at a load of 190, in two series:

| Options | First series | Second series |
|---|---|---|
| The product's | 1.62 | |
| The quick compiler only | 1.50 | |
| Also four processors | 1.44 | 1.36 |
| **Also `CompileThresholdScaling=5`** | **1.18** | **1.23** |
| 15 instead | | 1.27 |
| 50 instead | | 1.38 |
| Four processors, without bytecode verification | 1.29 | |
| Four processors, with the serial collector | 1.40 | |
| Four processors, without huge pages | 1.46 | |

Verification stays, because the tests should load classes as the product does.

## Measurement

The aim of 15 minutes on 32 idle cores has not been measured, and is probably missed. The first run of the queue shared the machine with other work at a load of 110 to 200,
got about ten cores when sampled, and was stopped after 40 minutes and 744 scripts. It preceded `CompileThresholdScaling`.

| Jobs | Count | CPU seconds | Median CPU seconds |
|---|---|---|---|
| Scripts with the product's JVM options | 78 | 5,316 | 50.5 |
| Other scripts, without their share of the warm JVM | 666 | 10,941 | 14 |

All scripts therefore need about 24,000 CPU seconds, and the other phases perhaps 10,000 more. That is 18 minutes of 32 cores. The barrier adds up to one CPU second
and 2 to 5 s of waiting to a script, in one run each of three scripts.

The full tier of `syncline-storage-tests` was the longest phase: with five forks it had not ended, so it now gets one fork per three cores. Phases first reserved so many slots
that only four scripts ran while Maven compiled. `durations.txt` has that run's times, so it is right only as an order.

## What remains

| Step | Estimated gain |
|---|---|
| The harness's `sync_all` in the warm JVM, or with one round fewer now that it has the barrier | Up to a third of the short scripts' CPU time |
| Variants such as `computed_key_*` on one fleet | Their setup |
| One compilation for the four Maven builds | A few hundred CPU seconds |
