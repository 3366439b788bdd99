# What the fixes of 0.5.0 cost

These runs show no slowdown: no median in the tables lies above the old range. The catch-up's median times are 3 to 7% higher,
inside old ranges that span about 30% or more, so a cost of that size is neither shown nor excluded.

## Method

The old code is `8faf924a` (version 0.4.0). The new code is `2817b846` for the reconnect, and `3126f27a`, 32 commits later, for the catch-up.
The benchmarks' source is the same in all three. For each command, old and new alternated three times on a 32-core AMD EPYC virtual machine
with JDK 17 and an ext4 disk. It ran nothing else, but its host had other tenants. Each checkout generated its sites in its first run and then reused them.

```sh
./syncline --version    # builds
export JAVA_OPTS=-Dsyncline.bench.cores=0-3
./syncline bench reconnect --seed 1 --repeats 1 --reuse-sites --work-directory "$PWD/bench-data" \
  --variants watch_writer,cold_writer
./syncline bench catch-up --gigabit --scale 0.05 --seed 1 --repeats 1 --reuse-sites --work-directory "$PWD/bench-data"
./syncline bench catch-up --gigabit --scale 0.05 --seed 1 --repeats 2 --sources snapshot,automatic \
  --reuse-sites --work-directory "$PWD/bench-data"
```

Each command had a fresh machine. Every run ended with `contents=ok`. Cells give the median and the range.

## Reconnect

Full scale: 500,000 edits into 2 GB, three runs each. Each ratio is to the baseline of its own run.

| Measure | Old | New | New / old | New median against the old range |
|---|---|---|---|---|
| Baseline (plain SQLite), s | 2.38 (2.33 to 2.57) | 2.39 (2.22 to 2.46) | 1.00 | inside |
| A running process's second sync, s | 2.17 (2.03 to 2.41) | 1.92 (1.87 to 2.25) | 0.88 | **below** |
| The same, times the baseline | 0.93 (0.85 to 0.94) | 0.86 (0.78 to 0.92) | 0.93 | inside |
| A watcher's first sync beside saves, s | 2.50 (2.33 to 2.94) | 2.23 (2.14 to 2.46) | 0.89 | **below** |
| The same, times the baseline | 1.05 (1.00 to 1.15) | 0.96 (0.94 to 1.00) | 0.92 | **below** |
| Its slowest save, ms | 392 (388 to 495) | 383 (307 to 384) | 0.98 | **below** |
| The `sync` command beside saves, until queryable, s | 3.24 (2.93 to 3.33) | 3.17 (2.84 to 3.21) | 0.98 | inside |
| The same, times the baseline | 1.29 (1.26 to 1.36) | 1.30 (1.19 to 1.43) | 1.01 | inside |
| Its slowest save, ms | 386 (300 to 392) | 390 (371 to 560) | 1.01 | inside |
| Received bytes per edit | 19.866 | 19.866 | 1.00 | inside |
| The laptop's peak memory, MB | 444 (437 to 450) | 447 (446 to 449) | 1.01 | inside |
| The laptop's file, times the plain one | 1.006 | 1.006 | 1.00 | inside |

Four medians lie below the old range: the second sync's time, and the watcher's time, ratio and slowest save. That is weak evidence of a gain:
the ranges of both times overlap, and the old code's runs waited longer for the host's CPUs (a median of 22 s against 9 s).
One new run of the command had a save of 560 ms, against at most 392 ms in the old runs.

## Catch-up

A twentieth of the fleet's week: 4 million edits, beside saves. The log has three syncs for each commit, and the other sources nine, from both commands.
The automatic choice loaded a snapshot every time. This benchmark has no plain SQLite baseline.

| Measure | Old | New | New / old | New median against the old range |
|---|---|---|---|---|
| Log, s | 8.60 (8.41 to 11.01) | 9.21 (8.64 to 9.55) | 1.07 | inside |
| Log, slowest save, ms | 431 (373 to 431) | 373 (207 to 376) | 0.87 | inside |
| Log, received MB | 80 | 80 | 1.00 | inside |
| Snapshot, s | 7.77 (6.68 to 10.76) | 7.97 (7.15 to 9.23) | 1.03 | inside |
| Snapshot, slowest save, ms | 264 (180 to 679) | 371 (241 to 665) | 1.41 | inside |
| Snapshot, received MB | 140 (88 to 142) | 141 (88 to 142) | 1.01 | inside |
| Automatic, s | 7.05 (6.67 to 8.89) | 7.39 (6.71 to 9.57) | 1.05 | inside |
| Automatic, slowest save, ms | 271 (180 to 664) | 285 (209 to 388) | 1.05 | inside |
| Automatic, received MB | 140 (139 to 143) | 140 (87 to 141) | 1.00 | inside |

After the first catch-up command alone, the slowest save's median lay above the old range with a snapshot (381 ms against 216 to 364) and with the
automatic choice (264 ms against 180 to 237). The second command was added to check that, and did not reproduce it: the old code's saves took up to 679 ms.

The CPU time of a whole run, including the set-up and the content check, was higher on the new code in both catch-up commands: medians of 394 s against 361 s
(old range 313 to 572), and 495 s against 461 s (378 to 669). In the reconnect it was 1,118 s against 1,121 s. This was not profiled.

## Not measured

- Commits after `3126f27a`, and the reconnect after `2817b846`. The 32 commits between them change capture, the outbox, the merge's scheduler and the sync round.
- The whole week of 80 million edits, throttled links, a cold page cache, several laptops, other profiles and other seeds.
- The watcher and the command without saves, and the JDBC driver.
- Local commits and reads, `join`, `backup`, the working day and the storm.
- The cost of any single fix.
