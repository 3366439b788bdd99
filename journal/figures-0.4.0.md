# Figures of 0.4.0, and the missed speed targets

## Targets

Every target that these runs measured is missed. Ratios are to plain SQLite writing the same rows.

| Measure | Target | 0.3.0 | 0.4.0 |
|---|---|---|---|
| A watcher's first large sync | 0.5x | 1.99x, as a process's first sync; it has no warm-up | 1.00x; 1.87x without the warm-up |
| The second sync; the third | 0.4x | 0.89x; 0.64x | 0.82x; 0.64x |
| The command, until queryable | 0.8x | 1.36x | 1.28x |
| The slowest save | 100 ms | 166 to 553 ms | 231 to 693 ms |
| Opening a plain connection | 10 ms | 21 ms | 22 ms |
| `backup`; `join` | 7 s; 5 s | 24.0 s; 14.9 s | 11.0 s; 14.1 s |

Only the warm-up and `backup` gain more than the ranges of the runs. The slowest save during a catch-up got worse, from 0.23 s to 0.70 s, and was not profiled.
A second sync takes 0.49 times as long as in [the first version](first-version.md), and a first sync without the warm-up as long.

## Method

`148725a6` and the final code alternated three times on a 32-core AMD EPYC virtual machine with JDK 17. `e602d8d` ran after each run of `148725a6`.
The main job ran on a disk, with the laptop and the depot on cores 0 to 3:

```sh
JAVA_OPTS=-Dsyncline.bench.cores=0-3 ./syncline bench reconnect --repeats 1 --reuse-sites --work-directory DIR \
  --variants watch,watch_writer,cold,cold_writer,process_writer
```

Five other benchmarks ran beside it, each on four other cores and on tmpfs, so they shared memory bandwidth and caches. Contents were right after every
catch-up and sync; the benchmark does not check a process's first sync. `bench files` was stopped after its join, and `backup` then copied the joined laptop.
The connection is Python's, and its figure is the median of 21 openings of that laptop's file.

## Every run

| Main job, seconds | 0.4.0 | 0.3.0 | `e602d8d` |
|---|---|---|---|
| Baseline | 2.74, 3.06, 2.55 | 3.01, 2.38, 2.96 | 3.00, 2.64, 2.69 |
| A watcher's first large sync, after an idle start | 2.83, 2.76, 2.54 | | |
| The same with an application saving | 2.27, 3.04, 2.60 | | |
| A running process's second large sync | 2.86, 2.28, 2.08 | 2.62, 2.47, 2.64 | 4.69, 4.74, 4.28 |
| Its third, with an application saving | 1.75, 1.95, 1.77 | 1.94, 1.76, 1.87 | |
| Its first, without the warm-up | 5.95, 5.71, 4.66 | 6.08, 4.73, 5.14 | 6.03, 5.09, 5.65 |
| The `sync` command, until queryable | 2.77, 3.95, 3.26 | 3.31, 4.14, 4.02 | |
| The same with an application saving | 3.27, 3.39, 3.13 | 3.49, 4.16, 4.09 | |

| `--scale 0.2 --writers 125 --seed 7741`, seconds | Release | Baseline | Watcher | Second sync | Command |
|---|---|---|---|---|---|
| `--profile wide` | 0.4.0 | 4.27, 5.02, 3.62 | 3.46, 4.22, 3.72 | 3.30, 2.92, 2.28 | 3.78, 4.72, 4.08 |
| | 0.3.0 | 4.92, 4.25, 5.58 | | 4.99, 3.70, 4.79 | 4.70, 6.28, 5.97 |
| `--profile narrow` | 0.4.0 | 1.20, 1.46, 1.01 | 2.39, 2.38, 2.12 | 1.70, 1.46, 1.16 | 2.35, 2.27, 2.34 |
| | 0.3.0 | 1.19, 1.05, 1.10 | | 2.18, 1.32, 1.72 | 2.99, 2.74, 2.74 |
| `--profile transform` | 0.4.0 | 2.43, 1.85, 1.64 | 3.67, 3.27, 3.12 | 2.08, 2.18, 2.03 | 5.18, 4.26, 3.75 |
| | 0.3.0 | 2.36, 2.04, 1.93 | | 2.73, 2.49, 2.59 | 5.76, 4.54, 5.20 |
| `--aged-edits 16000000` | 0.4.0 | 2.41, 1.59, 1.98 | 2.67, 2.61, 2.51 | 1.79, 1.84, 2.05 | 4.38, 3.75, 2.76 |
| | 0.3.0 | 1.79, 1.51, 1.84 | | 2.36, 2.30, 2.20 | 4.74, 3.88, 4.63 |
| `--full-text-index` | 0.4.0 | 1.66, 1.61, 1.35 | 19.1, 20.9, 17.5 | 18.8, 18.4, 17.3 | 20.0, 25.2, 20.7 |
| | 0.3.0 | 2.98, 1.77, 1.97 | | 23.8, 26.0, 28.2 | 28.3, 28.3, 28.7 |

| Other work | 0.4.0 | 0.3.0 |
|---|---|---|
| Catch-up of 4 million edits, s | 8.8, 10.3, 8.9 | 15.1, 16.4, 16.6 |
| `backup`, s | 11.0, 12.9, 10.4 | 23.5, 24.0, 25.3 |
| `join`, s | 17.4, 14.1, 9.0 | 16.8, 13.3, 14.9 |
| Copying the plain file, s | 3.0, 1.3, 1.2 | 4.2, 1.2, 1.2 |
| Opening a connection, ms | 22.2, 34.7, 21.4 | 20.5, 21.6, 17.9 |

`bench working-day --seconds 30 --scale 0.1` printed no result within the 115 s allowed for it, in either release. The whole missed week, and plain SQLite with a full-text index, were not run.

## Roofline

A target allows four cores times its share of the 2.74 s baseline, if the work is perfectly parallel and the depot needs none.

| Sync | Allowed CPU seconds | The laptop's CPU seconds | Cores that it kept busy |
|---|---|---|---|
| A watcher's first | 5.5 | 6.0, 6.4, 5.5 | 2.1 to 2.3 |
| The second | 4.4 | 6.1, 5.9, 5.3 | 2.1 to 2.6 |
| The third | 4.4 | 4.1, 4.9, 4.3 | 2.3 to 2.5 |

So the targets need both less work and less time in serial phases and waits.

## Profiles

async-profiler sampled one run of each, shortly before the final code, on an Intel Xeon machine at a load average of 65 to 110. Only CPU time is meaningful there.

| CPU seconds until queryable | A watcher's first sync, beside saves | The command |
|---|---|---|
| The merge's threads and the replica's | 4.9 | 7.9 |
| Compilers | 1.6 | 2.1 |
| Collector | 0.4 | 0.7 |
| Start-up | | 0.7 |
| Network and TLS | 0.3 | 0.5 |
| All threads | 8.0 | 12.4 |

| Serial work on the replica's thread, CPU ms | Watcher | Command |
|---|---|---|
| Committing the seal | 104 | 190 |
| Migrations | 336 | 444 |
| Reading the backlog from the log | 48 | 50 |
| Searching for concurrent DELETEs after the commit | 42 | 52 |

The profile is flat: reading and writing pages take about 0.3 s each, and no Java method exceeds 0.22 s. The slowest save waited for the migrations' transaction,
whose SQL steps alone take 132 ms. So it cannot reach 100 ms while tables under 20 MB migrate under the write lock.

## Leads

No change came of these profiles. None of the following has a measured gain.

| Observation | Possible change |
|---|---|
| `ConcurrentDeletes` decodes the site's sealed batch, with every table, for each table and other author | Decode it once |
| `MaskedIndexes.listVersionDependent` parses the table of every index under the write lock, for 18 to 42 ms | Skip indexes of plain columns |
| The command loads JNA on the replica's thread, for about 40 ms | Load it during start-up |
| About 90 of Syncline's classes and lambdas are missing from the class-data archive | Train it with conflicts and text keys |
| The command paused 83 ms for a full collection before its result | A larger initial heap |

A comparison of compiler counts, tier thresholds and initial heap sizes was inconclusive: the unchanged options took 12.6 s and 3.8 s in its two runs.
