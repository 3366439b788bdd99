# The storm on the way to 0.6.0

## Does a storm of 12 depots stand for the full one?

A full storm takes 272 machines and 470 core-hours. With 12 depots and `--laptops 3000`, each depot and each real laptop still merges all 60 million edits,
and each depot still serves 25 laptops. Only separate two-core machines, each with its own disk and page cache, can show whether their times and shares
then match [the full storm of 0.5.0](storm-0.5.0.md). If they do, this size can find the next bottleneck at a tenth of the cost.

They match. This is one run of the product of 0.5.0 with `--aged-edits 20000000 --seed 70111`, on 26 two-core machines and four with four cores for the simulated laptops. It took 36 core-hours.
One depot was cut off from second 120 to 240, one was killed for 60 s as its laptop connected, and headquarters was killed from second 377 to 467. One laptop had 35 Mbit/s and 50 ms more delay. The contents were right.

| Measure | 120 depots | 12 depots |
|---|---|---|
| The baseline, median | 6.2 s | 6.3 s |
| The backlog over the baseline: p50; the worst of 12, or p99 of 120 | 3.7; 6.1 | 4.2; 5.1 |
| The push: p50 | 4.0 s | 4.2 s |
| A laptop has what its depot had: p50; the worst, or p99 | 233 s; 680 s | 196 s; 563 s |
| The last depot; the last laptop has every edit, after the last push | 394 s; 982 s | 591 s; 586 s |
| Written by a depot; by a laptop | 170 GB; 100 GB | 165 GB; 99 GB |
| CPU seconds of a depot; of a laptop, median | 1,342; 1,090 | 1,376; 1,156 |
| A save: p99; the slowest | 261 ms; 12.5 s | 232 ms; 2.4 s |
| The busiest threads until the backlog: merge, replica, C2 | 25%, 20%, 14% | 25%, 20%, 14% |

Medians and shares carry over. Tails do not, since 12 samples have no p99, and one slow machine decides the last depot.

The three delays were measured for the first time:

| Delay | Samples | p50 | p99 | Target for p99 |
|---|---|---|---|---|
| A save reaches a depot | 6,867 | 9.5 s | 124 s | 3 s |
| Another laptop's save shows | 41,294 | 39 s | 231 s | 10 s |
| Another laptop's offline edits show | 527 | 36 s | 241 s | 150 s |

| Phase | Sites | Limit | Half | 90% | Last | Tail | Cores until the 90% | Busiest threads | Disk and network | The last |
|---|---|---|---|---|---|---|---|---|---|---|
| A laptop's push is durable, since it connected | 14 | 1.0 s | 4.2 s | 5.0 s | 6.6 s | 1.6 s | 77% computing, 1% network, 3% waiting for the disk, 7% stolen, 13% idle | C2 CompilerThre 19%, syncline-merge 14%, C1 CompilerThre 10%, syncline-replic 8%, syncline-io 4%, java 4%, benchmark 4%, syncline-log-ve 3% | 16% busy; 0.1 GB read, 0.0 written, 0.0 sent | laptop9: lost 25% to its host, 1.2 times the median baseline, 1.5 times the median CPU time, 7% waiting; laptop2: lost 18% to its host, 1.3 times the median baseline, 13% waiting; laptop10: 1.2 times the median CPU time, 20% waiting |
| Its backlog is queryable, since it connected | 14 | 3.5 s | 24.9 s | 35.2 s | 35.9 s | 0.8 s | 77% computing, 2% network, 4% waiting for the disk, 6% stolen, 11% idle | syncline-merge 25%, syncline-replic 20%, C2 CompilerThre 14%, C1 CompilerThre 4%, GC Thread 4%, benchmark 3%, syncline-checkp 2%, syncline-fsync 2% | 27% busy; 2.1 GB read, 2.0 written, 0.0 sent | laptop9: lost 22% to its host, 1.2 times the median baseline, 1.3 times the median CPU time, 9% waiting; laptop12: a fault, held edits, 1.4 times the median CPU time, 23% waiting; laptop10: 1.2 times the median CPU time, 17% waiting |
| It has what its depot had, since it connected | 13 | 4.0 s | 196.2 s | 562.9 s | 658.9 s | 96.0 s | 80% computing, 1% network, 2% waiting for the disk, 3% stolen, 13% idle | syncline-replic 29%, syncline-merge 22%, Thread 9%, syncline-checkp 6%, GC Thread 5%, syncline-fsync 2%, C2 CompilerThre 2%, benchmark 1% | 19% busy; 3.1 GB read, 44.1 written, 0.0 sent | laptop12: a fault, held edits, 3.1 times the median CPU time, 23% waiting; laptop11: 3.0 times the median CPU time, 10% waiting; laptop8: 2.1 times the median CPU time, 13% waiting |
| A depot has every edit, since the first push | 12 | 601.3 s | 760.6 s | 1055.6 s | 1191.6 s | 135.9 s | 78% computing, 4% network, 6% waiting for the disk, 7% stolen, 5% idle | syncline-merge 24%, syncline-replic 16%, syncline-checkp 7%, syncline-log-re 6%, syncline-io 5%, GC Thread 4%, syncline-fsync 3%, G1 Conc 3% | 31% busy; 2.0 GB read, 166.8 written, 25.3 sent | depot10: lost 15% to its host, 1.6 times the median CPU time, 6% waiting; depot7: 1.5 times the median CPU time, 8% waiting; depot6: a fault, 10% waiting |
| A laptop has every edit, since the first push | 13 | 605.3 s | 821.9 s | 1044.7 s | 1186.8 s | 142.1 s | 62% computing, 1% network, 1% waiting for the disk, 2% stolen, 34% idle | syncline-replic 24%, syncline-merge 14%, Thread 12%, syncline-checkp 4%, GC Thread 3%, syncline-fsync 1%, benchmark 1%, C2 CompilerThre 1% | 12% busy; 4.7 GB read, 99.2 written, 0.0 sent | laptop11: 51% waiting; laptop12: a fault, held edits, 51% waiting; laptop8: 64% waiting |

## What the changes gain

Each column is one run with 12 depots, the same seed and the same faults, on new machines. The second and third therefore differ from the first in machine speed too: their median baselines were 4.8 and 5.2 s, against 6.3.

| Measure | 0.5.0 | `16b9d416`, defaults | `a0d85120`, [one pass](one-pass-merge.md) switched on | Target |
|---|---|---|---|---|
| The backlog: p50 | 24.9 s | 11.4 s | 12.5 s | |
| **Over the baseline: p50; the worst of 12** | 4.2; 5.1 | 2.4; 3.0 | 2.4; 4.9 | 1.1; 1.6 |
| The push: p50; the laptop whose depot was killed | 4.2 s; 4.2 s | 2.7 s; 2.9 s | 2.5 s; 2.3 s | 2.5 s; 6 s |
| A laptop has what its depot had: p50; the worst | 196 s; 563 s | 146 s; unknown | 77 s; 147 s | 60 s; 150 s |
| The last depot; the last laptop, after the last push | 591 s; 586 s | 154 s; at least 375 s | 96 s; 139 s | 90 s; 150 s |
| Written by a depot; by a laptop, median | 165 GB; 99 GB | 181 GB; 73 GB | 49 GB; 39 GB | 30 GB |
| A save: p99; the slowest | 232 ms; 2.4 s | 115 ms; 0.85 s | 103 ms; 1.4 s | 100 ms; 1 s |
| A save reaches a depot: p99 | 124 s | 121 s | 10 s | 3 s |
| Another laptop's save shows; its offline edits show: p99 | 231 s; 241 s | 361 s; 368 s | 25 s; 135 s | 10 s; 150 s |
| Memory of a depot; of a laptop | 877 MB; 637 MB | 888 MB; 680 MB | 915 MB; 674 MB | 903 MB; 674 MB |
| The backlog of the laptop with 2 million held edits | 35 s | 39 s | 30 s | |

**Neither later run has a clean verdict on its contents.**

| Run | What went wrong |
|---|---|
| `16b9d416` | A profiler was added to one laptop. It printed a line to standard output, on which the benchmark stopped that laptop. No site then reached the final state, so nothing was compared. That laptop's backlog is in the figures, at 15.6 s |
| `a0d85120` | All 26 replicas had one digest and every saved row, and the 14 laptops matched the model. But 7 simulated clients failed. They had changed from the depot that was cut off to one that had less of its stream, and `PullVerifier` refused the overlapping range that a real laptop accepts. It now checks the overlap against its hash chain |

With the defaults of `16b9d416`:

| Phase | Sites | Limit | Half | 90% | Last | Tail | Cores until the 90% | Busiest threads | Disk and network | The last |
|---|---|---|---|---|---|---|---|---|---|---|
| A laptop's push is durable, since it connected | 14 | 1.0 s | 2.6 s | 3.0 s | 3.9 s | 0.9 s | 70% computing, 1% network, 3% waiting for the disk, 9% stolen, 17% idle | C1 CompilerThre 12%, syncline-merge 12%, syncline-replic 10%, syncline-log-ve 6%, GC Thread 5%, syncline-io 5%, java 4%, benchmark 4% | 38% busy; 1.9 GB read, 0.0 written, 0.0 sent | laptop8: 1.4 times the median CPU time, 28% waiting; laptop3: lost 11% to its host, 16% waiting; laptop7: lost 11% to its host, 24% waiting |
| Its backlog is queryable, since it connected | 14 | 2.7 s | 11.7 s | 15.6 s | 39.4 s | 23.8 s | 77% computing, 0% network, 1% waiting for the disk, 3% stolen, 18% idle | syncline-merge 28%, syncline-replic 25%, GC Thread 6%, C1 CompilerThre 6%, benchmark 4%, syncline-log-ve 1%, syncline-fsync 1%, syncline-io 1% | 13% busy; 2.1 GB read, 1.0 written, 0.0 sent | laptop12: a fault, held edits, 3.3 times the median CPU time, 23% waiting; laptop8: 1.3 times the median CPU time, 17% waiting; laptop2: 19% waiting |
| It has what its depot had, since it connected | 13 | 4.0 s | 146.3 s | 339.9 s | Not reached | Not reached | 63% computing, 1% network, 2% waiting for the disk, 1% stolen, 33% idle | syncline-merge 25%, syncline-replic 18%, syncline-checkp 3%, GC Thread 3%, C2 CompilerThre 2%, syncline-snapsh 2%, syncline-fsync 2%, C1 CompilerThre 2% | 13% busy; 4.0 GB read, 20.5 written, 0.0 sent | laptop8: 18% waiting; laptop12: a fault, held edits, 3.5 times the median CPU time, 19% waiting; laptop11: 1.2 times the median CPU time, 49% waiting |
| A depot has every edit, since the first push | 12 | 600.8 s | 656.5 s | 734.0 s | 753.6 s | 19.6 s | 79% computing, 4% network, 6% waiting for the disk, 4% stolen, 6% idle | syncline-merge 25%, syncline-replic 17%, syncline-log-re 6%, syncline-checkp 5%, syncline-io 4%, GC Thread 4%, syncline-fsync 3%, G1 Conc 3% | 31% busy; 5.7 GB read, 183.6 written, 25.7 sent | headquarters: a fault, 12% waiting; depot1: 9% waiting; depot4: 11% waiting |
| A laptop has every edit, since the first push | 13 | 604.8 s | 777.7 s | 974.4 s | Not reached | Not reached | 47% computing, 1% network, 1% waiting for the disk, 1% stolen, 50% idle | syncline-replic 26%, syncline-merge 12%, syncline-checkp 2%, GC Thread 2%, syncline-fsync 1%, benchmark 1%, C2 CompilerThre 1%, syncline-snapsh 0% | 8% busy; 7.8 GB read, 84.5 written, 0.0 sent | laptop8: 96% waiting; laptop6: a fault, 1.4 times the median baseline, 54% waiting; laptop4: 60% waiting |

With one pass:

| Phase | Sites | Limit | Half | 90% | Last | Tail | Cores until the 90% | Busiest threads | Disk and network | The last |
|---|---|---|---|---|---|---|---|---|---|---|
| A laptop's push is durable, since it connected | 14 | 1.0 s | 2.4 s | 3.4 s | 6.1 s | 2.7 s | 66% computing, 1% network, 3% waiting for the disk, 15% stolen, 15% idle | C1 CompilerThre 13%, syncline-merge 12%, syncline-replic 8%, syncline-log-ve 6%, syncline-io 5%, GC Thread 4%, java 4%, benchmark 2% | 40% busy; 1.9 GB read, 0.0 written, 0.0 sent | laptop10: lost 43% to its host, 1.2 times the median baseline, 1.7 times the median CPU time, 16% waiting; laptop0: lost 24% to its host, 1.4 times the median baseline, 9% waiting; laptop1: lost 16% to its host, 11% waiting |
| Its backlog is queryable, since it connected | 14 | 2.9 s | 12.5 s | 30.3 s | 30.5 s | 0.2 s | 72% computing, 1% network, 2% waiting for the disk, 11% stolen, 14% idle | syncline-merge 28%, syncline-replic 23%, GC Thread 5%, C1 CompilerThre 5%, benchmark 3%, syncline-checkp 2%, syncline-fsync 2%, syncline-log-ve 1% | 17% busy; 2.2 GB read, 1.7 written, 0.0 sent | laptop12: a fault, held edits, 2.3 times the median CPU time, 23% waiting; laptop10: lost 49% to its host, 1.2 times the median baseline, 1.3 times the median CPU time, 11% waiting; laptop0: lost 11% to its host, 1.4 times the median baseline, 13% waiting |
| It has what its depot had, since it connected | 13 | 4.0 s | 67.9 s | 146.6 s | 157.3 s | 10.6 s | 78% computing, 1% network, 2% waiting for the disk, 4% stolen, 15% idle | syncline-merge 44%, syncline-replic 10%, C2 CompilerThre 4%, GC Thread 3%, C1 CompilerThre 3%, syncline-io 2%, syncline-checkp 2%, benchmark 2% | 15% busy; 4.1 GB read, 12.7 written, 0.0 sent | laptop12: a fault, held edits, 2.2 times the median CPU time, 17% waiting; laptop8: 1.8 times the median CPU time, 26% waiting; laptop11: 1.6 times the median CPU time, 20% waiting |
| A depot has every edit, since the first push | 12 | 600.6 s | 625.4 s | 663.6 s | 695.2 s | 31.7 s | 44% computing, 3% network, 1% waiting for the disk, 7% stolen, 45% idle | syncline-merge 15%, syncline-log-re 7%, syncline-io 5%, syncline-replic 3%, syncline-checkp 2%, GC Thread 1%, C2 CompilerThre 1%, benchmark 1% | 9% busy; 13.3 GB read, 48.9 written, 25.0 sent | depot5: lost 32% to its host, 1.2 times the median CPU time, 22% waiting; depot1: lost 15% to its host, 1.2 times the median CPU time, 32% waiting; depot8: 1.3 times the median CPU time, 40% waiting |
| A laptop has every edit, since the first push | 13 | 604.6 s | 619.4 s | 695.6 s | 738.7 s | 43.2 s | 25% computing, 1% network, 1% waiting for the disk, 2% stolen, 71% idle | syncline-merge 12%, syncline-replic 5%, syncline-checkp 1%, syncline-io 1%, C2 CompilerThre 1%, benchmark 1%, GC Thread 1%, syncline-fsync 0% | 5% busy; 7.2 GB read, 39.8 written, 0.0 sent | laptop8: 81% waiting; laptop11: 83% waiting; laptop7: 1.2 times the median baseline, 1.3 times the median CPU time, 64% waiting |

### What stands in the way

| Measurement | Meaning |
|---|---|
| Until the backlog, 35 to 40% of a laptop's time is in the kernel. Writing 500 MB to fresh memory took 1.85 s on one of these machines, and 0.04 to 0.15 s to memory that had been used | The host takes idle memory back. A cold laptop pays for its WAL and heap, and the warm baseline pays nothing. See [the cold laptop](cold-laptop.md) |
| The worst backlog with one pass lost 49% of its cores to the host | That is more than the 30% for which the target allows |
| With the defaults, a laptop's replica thread ran alone for 160 to 310 s without writing, and other laptops' saves showed later than in 0.5.0 | Probably `ConcurrentDeletes`, which decoded every row clock after a merge. That is from reading the code; no stack was sampled |
| With one pass, a depot still writes 49 GB | Pacing allows a delay of 140 s, so it makes several passes |
| The killed depot died 1 to 5 s after its laptop had started | The kill can have missed the push. One sample does not show the push after a depot's death |

The samplers of the benchmark opened a laptop's database during the first two runs, and parsed each new schema there. From the third on they wait for the backlog. The benchmark's share of the cores until then was 3%, 4% and 3%.
