# What the fixes of 0.5.0 cost

**The `sync` command beside saves is slower on the new code in both measurements**, at `f27d1f08` and at the later `8faf1843`.
Until the rows are queryable, it takes 10% longer at `f27d1f08` (3.39 s against 3.09 s) and 7% longer at `8faf1843` (3.56 s against 3.31 s).
Its slowest save takes 28% longer (469 ms against 368 ms) and 33% longer (651 ms against 490 ms).
All four medians lie above the old range, although the new code was faster in one of the six pairs of runs.

A watcher's first sync is 5% slower at `f27d1f08`, inside the old range, and 0.5% slower at `8faf1843`, 4 ms above it.
Its slowest save is 2% longer at `f27d1f08`, inside the old range, but 26% longer at `8faf1843`, above it.
A running process's second sync is 8% faster at `f27d1f08` and 3% slower at `8faf1843`, so no gain is established.

The catch-up was not repeated at `8faf1843`. At `f27d1f08`, its median times are 1 to 3% lower, but its slowest save with a snapshot is 55% longer and a whole run uses 18% more CPU time, all inside the old ranges.
Each figure rests on three runs of each commit.

## Method

The old code is `8faf924a` (version 0.4.0), and the new code is `f27d1f08` or, in the second reconnect, `8faf1843`, seven commits later.
`f27d1f08` contains a wait for a pull before a corrected migration. `7b16526d` undoes it, so `8faf1843` does not.
The benchmarks' source is the same in all three. Each measurement has its own runs of the old code.
For each command, old and new alternated three times on a 32-core AMD EPYC virtual machine with JDK 17.
It ran nothing else, but its host had other tenants. Each checkout generated its sites in its first run and then reused them.

```sh
./syncline --version    # builds
export JAVA_OPTS=-Dsyncline.bench.cores=0-3
./syncline bench reconnect --seed 1 --repeats 1 --reuse-sites --work-directory "$PWD/bench-data" \
  --variants watch_writer,cold_writer
./syncline bench catch-up --gigabit --scale 0.05 --seed 1 --repeats 1 --reuse-sites --work-directory "$PWD/bench-data"
```

Each command had a fresh machine in each measurement. Every run ended with `contents=ok`. Cells give the median and the range.

## Reconnect

Full scale: 500,000 edits into 2 GB, three runs each. Each ratio is to the baseline of its own run.

### At `f27d1f08`, with the wait

| Measure | Old | New | New / old | New median against the old range |
|---|---|---|---|---|
| Baseline (plain SQLite), s | 2.42 (2.41 to 2.52) | 2.32 (2.32 to 2.49) | 0.96 | **below** |
| A running process's second sync, s | 2.04 (1.89 to 2.10) | 1.88 (1.85 to 2.01) | 0.92 | **below** |
| The same, times the baseline | 0.83 (0.79 to 0.84) | 0.81 (0.75 to 0.87) | 0.98 | inside |
| A watcher's first sync beside saves, s | 2.31 (2.23 to 2.53) | 2.43 (2.34 to 2.58) | 1.05 | inside |
| The same, times the baseline | 0.93 (0.92 to 1.05) | 1.01 (0.98 to 1.12) | 1.09 | inside |
| Its slowest save, ms | 380 (373 to 478) | 388 (375 to 405) | 1.02 | inside |
| The `sync` command beside saves, until queryable, s | 3.09 (2.81 to 3.27) | 3.39 (3.17 to 3.63) | 1.10 | **above** |
| The same, times the baseline | 1.23 (1.16 to 1.35) | 1.37 (1.37 to 1.57) | 1.11 | **above** |
| The same command, until it exits, s | 4.39 (4.05 to 4.66) | 4.79 (4.55 to 5.08) | 1.09 | **above** |
| Its slowest save, ms | 368 (273 to 397) | 469 (400 to 553) | 1.28 | **above** |
| Received bytes per edit | 19.866 | 19.866 | 1.00 | inside |
| The laptop's peak memory, MB | 448 (434 to 449) | 449 (445 to 453) | 1.00 | inside |
| The laptop's file, times the plain one | 1.006 | 1.006 | 1.00 | inside |

The `sync` command was slower on the new code in each of the three pairs of runs: by 0.13, 0.07 and 0.82 s until queryable.
The ranges of its times overlap. Those of its ratio to the baseline and of its slowest save do not.
The runs waited about equally long for the host's CPUs (a median of 10 s for old and 9 s for new). The slowdown was not profiled.

The second sync's lower time is weak evidence of a gain: the baseline was also 4% faster in the new code's runs, and the ratio to it lies inside the old range.

### At `8faf1843`, without the wait

| Measure | Old | New | New / old | New median against the old range |
|---|---|---|---|---|
| Baseline (plain SQLite), s | 2.47 (2.39 to 2.51) | 2.41 (2.36 to 3.42) | 0.97 | inside |
| A running process's second sync, s | 1.94 (1.80 to 2.23) | 2.00 (1.83 to 2.09) | 1.03 | inside |
| The same, times the baseline | 0.79 (0.75 to 0.89) | 0.76 (0.61 to 0.85) | 0.96 | inside |
| A watcher's first sync beside saves, s | 2.32 (2.29 to 2.33) | 2.34 (2.13 to 2.42) | 1.00 | **above**, by 4 ms |
| The same, times the baseline | 0.95 (0.91 to 0.97) | 0.97 (0.62 to 1.03) | 1.03 | at the upper end |
| Its slowest save, ms | 295 (284 to 308) | 372 (292 to 485) | 1.26 | **above** |
| The `sync` command beside saves, until queryable, s | 3.31 (3.18 to 3.32) | 3.56 (2.84 to 3.89) | 1.07 | **above** |
| The same, times the baseline | 1.34 (1.26 to 1.38) | 1.48 (0.83 to 1.65) | 1.10 | **above** |
| The same command, until it exits, s | 4.69 (4.44 to 4.77) | 5.03 (4.08 to 5.54) | 1.07 | **above** |
| Its slowest save, ms | 490 (370 to 539) | 651 (439 to 780) | 1.33 | **above** |
| Received bytes per edit | 19.866 | 19.866 | 1.00 | inside |
| The laptop's peak memory, MB | 447 (446 to 450) | 447 (443 to 449) | 1.00 | inside |
| The laptop's file, times the plain one | 1.006 | 1.006 | 1.00 | inside |

Until queryable, the `sync` command was 0.72 s slower on the new code in the first pair of runs, 0.47 s faster in the second and 0.25 s slower in the third.
The watcher's slowest save was longer on the new code in each pair: by 177, 8 and 77 ms. The old and new ranges overlap in every row.
The new code's second run had a slow baseline (3.42 s), which lowers the minimum of all three ratios to the baseline.

These runs waited longer for the host's CPUs than those at `f27d1f08`: 35, 46 and 10 s for old, and 86, 15 and 27 s for new.
In each pair, the run that waited longer had the slower `sync` command, so this measurement alone does not separate the code's cost from the host's load.
A whole run took a median of 1,099 s of CPU time on the new code against 1,081 s on the old.

The two measurements do not give the cost of the wait: they ran on different machines, and the commits differ in other changes too.
The old code's own medians moved between them, from 3.09 to 3.31 s until queryable and from 380 to 295 ms for the watcher's slowest save.

## Catch-up

Measured at `f27d1f08`. A twentieth of the fleet's week: 4 million edits, beside saves, three syncs for each source and commit.
The automatic choice loaded a snapshot every time. This benchmark has no plain SQLite baseline.

| Measure | Old | New | New / old | New median against the old range |
|---|---|---|---|---|
| Log, s | 9.63 (9.31 to 11.07) | 9.33 (8.95 to 10.13) | 0.97 | inside |
| Log, slowest save, ms | 258 (231 to 431) | 259 (258 to 262) | 1.00 | inside |
| Log, received MB | 80 | 80 | 1.00 | inside |
| Snapshot, s | 7.66 (6.91 to 9.19) | 7.60 (7.23 to 8.04) | 0.99 | inside |
| Snapshot, slowest save, ms | 233 (228 to 384) | 360 (281 to 364) | 1.55 | inside |
| Snapshot, received MB | 142 (140 to 142) | 140 | 0.99 | inside |
| Automatic, s | 7.60 (7.17 to 9.21) | 7.34 (6.95 to 8.64) | 0.97 | inside |
| Automatic, slowest save, ms | 331 (244 to 388) | 218 (216 to 262) | 0.66 | **below** |
| Automatic, received MB | 141 (140 to 143) | 141 (140 to 141) | 1.00 | inside |

The old ranges of the times span 18 to 30% of their medians, so a cost of a few percent is neither shown nor excluded.
The slowest save is longer with a snapshot and shorter with the automatic choice, although both load a snapshot, so neither difference is established.

The CPU time of a whole run, including the set-up and the content check, was 18% higher on the new code: a median of 388 s (383 to 545) against 328 s (325 to 596).
It was lower in the first pair of runs, which generated the sites, and 18% higher in both pairs that reused them.
The timed syncs do not show this increase: their median `cpu_s` is 3 to 6% lower for each source.
In the reconnect at `f27d1f08`, a whole run took 1,081 s of CPU time against 1,120 s. This was not profiled.

## Not measured

- The reconnect after `8faf1843`, and the catch-up after `f27d1f08`, including the catch-up without the wait.
- The whole week of 80 million edits, throttled links, a cold page cache, several laptops, other profiles and other seeds.
- The watcher and the command without saves, and the JDBC driver.
- Local commits and reads, `join`, `backup`, the working day and the storm.
- The cost of any single fix.

## Earlier measurement

The same commands compared `8faf924a` with `2817b846` for the reconnect, and with `3126f27a`, 200 commits before `f27d1f08`, for the catch-up.
The snapshot and the automatic choice had nine syncs for each commit, six of them from an extra command with `--repeats 2 --sources snapshot,automatic`.
No median over all runs lay above the old range.

| Measure | New / old, time | New / old, slowest save |
|---|---|---|
| A running process's second sync | 0.88 | |
| A watcher's first sync beside saves | 0.89 | 0.98 |
| The `sync` command beside saves, until queryable | 0.98 | 1.01 |
| Catch-up from the log | 1.07 | 0.87 |
| Catch-up from a snapshot | 1.03 | 1.41 |
| Catch-up with the automatic choice | 1.05 | 1.05 |

The old code's `sync` command then took 3.24 s (2.93 to 3.33) until queryable. With a snapshot, the old code's slowest save ranged from 180 to 679 ms.
A whole catch-up run used more CPU time on the new code then too: 9% and 7% in the two commands.
