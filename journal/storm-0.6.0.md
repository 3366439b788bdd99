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
