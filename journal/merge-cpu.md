# The CPU time of a warm sync

## Problem

A process's later large syncs took 0.85 times the baseline on four cores, against a target of 0.4. The [last profile](apply-pipeline.md#profile-of-the-main-job)
was of the cold command, and had neither kernel nor collector time.

## Method

async-profiler sampled the laptop's process in its third to fifth sync, the old and the new code alternately, on a busy machine. The workload was
`bench reconnect --scale 0.3 --writers 83`: the usual 500,000 pulled edits, but a file of 630 MB and 6,000 pushed edits. So the full job spends more on pages
and on the seal. Stages that did not change repeat within about 10%.

## Critical path

One warm sync with spare cores for the compilers and the depot took 0.99 s. Its progress events give these times:

```mermaid
flowchart LR
  connect[Connect] --> migrate[Migrations] --> seal[Seal, push: 0.25 s]
  connect --> encode[Encode the outbox] --> seal
  connect --> pull[Pull into the log: 0.25 s] --> decode
  seal --> decode[Decode] --> tables[Fold, resolve, plan and stage each table] --> commit[Commit: 0.98 s]
  commit -.-> checkpoint[Checkpoint, compaction]
```

The same process took 3.1 s for its first sync and 1.3 s for its second, with 15.5 and 6.5 CPU seconds against 4.0, checkpoint included.
Confined with its depot to four cores of the busy machine, a fifth sync took 2.0 s. So CPU time limits the sync, and compilation is the largest avoidable part.

## Each change

The changes were profiled together. Each affects other methods, whose CPU milliseconds per sync are:

| Work | Change | Before | After |
|---|---|---|---|
| Folding | A heap of key prefixes that replaces its least entry; one pass over a row's values | 292 | 209 |
| Resolving | No streams for the changed keys; no copy of each clock record | 315 | 250 |
| Packing sections | Timestamps in the order of their use, without indexes | 43 | 20 |
| Sorting edits | A radix sort of their prefixes | 79 | 37 |
| Counting the plan's heap | One shared update for each 4 kB | 24 | 5 |
| Comparing index keys | Integers of equal width as bytes | 95 | 90, within the noise |
| **The whole merge** | | **2,536** | **2,206** |

The rows add up to 240 ms, so the other 90 ms are probably noise. A sampled sync allocated 898 MB, against 1,016 MB before.

## The full job

`bench reconnect --repeats 2` ran three times for each commit, alternately, on an idle machine, with the laptop and its depot on four cores. Contents were checked.
The new commit has every change since 0.3.0, so this does not isolate those above.

| | `148725a6` | `019fd6b0` |
|---|---|---|
| First sync, s | 3.49, 3.59, 3.50 | 3.93, 3.44, 3.86 |
| Second sync, s | 1.91, 1.82, 1.83 | 1.71, 1.67, 2.10 |
| Third sync, s | 1.70, 1.82, 1.83 | 1.44, 1.55, 1.59 |
| Second and third, over the baseline | 0.77, 0.80, 0.71 | 0.70, 0.72, 0.78 |
| The laptop's CPU seconds: first; second; third | | 9.4 to 10.7; 4.2 to 5.5; 3.5 to 3.9 |

The third sync is 15% faster. The ratios overlap, and the first sync was slower in two of three runs. The push starts after 0.4 to 0.6 s, which is half of the target by itself.

At a tenth of the size and with new seeds, `wide`, `narrow`, an aged `transform` and small batches beside a saving client had the right contents. Their times were not compared.

## What remains

| Work | CPU ms | What would reduce it |
|---|---|---|
| B-tree work and records | 780 | No method exceeds 50 ms |
| Compilers | 700; an estimated 2,000 in the second sync | Less code, or code compiled earlier |
| Decoding, folding, resolving | 540 | Rows as bytes, without `RowState` and `Cell` |
| Checksumming, copying and writing pages | 410 | Formatting pages in the frame buffer |
| Collector, for 110 MB that survive | 400 | Plans in primitive arrays |
| Reading pages | 300 | A mapped file |
| Migrations; seal; connection and TLS | 170; 150; 90 | |

0.4 times the baseline allows 3.7 CPU seconds, perfectly parallel and including the depot's. The laptop alone needs that much, so **the target is missed**.

## What failed

| Attempt | Result |
|---|---|
| Releasing the plan of each table of 1,500 rows or more when it is finished | The collector took 406 ms with and without. A large table's plan probably outlives a young collection anyway |
| No `lseek` before the read of the next page | 302 to 277 ms, while the unchanged writes fell as much |
| Mapping the database | Not built. An interrupt during `FileChannel.map` closes the descriptor, which releases SQLite's locks |
| Plans and rows without objects | Not built. A rebase follows references between edits and rewrites, and every conflict rule takes a `RowState` |

**Wrong guess.** Allocation looked like the collector's cost. Its time goes to the objects that survive, which decoded rows seldom do.

On a replica aged by 8 million edits, with 240,000 pulled edits and a transform, finding row clocks took 300 ms, three quarters of it in one query for each block.
The migrations took 580 ms on the replica's thread before the merge could start.

## Counters

`MergeCostTest` bounds the bytes that a merge allocates for each edit, its WAL frames and its decodes. These changes lowered the first from 2,526 to 2,441.
