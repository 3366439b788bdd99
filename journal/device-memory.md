# A device in 512 MB

## Problem

Memory was sampled once, at the end of a round. Sampled every 10 ms, the private resident memory of a running process
peaked at 596 MB on `wide` and 759 MB on small batches, and was 160 MB higher in its second sync than in its first.

## Where it went

From `/proc/PID/smaps` during a sync of 5 million edits, at 470 MB:

| Part | MB |
|---|---|
| Java heap: 64 young, and 60 to 80 live in the old generation | 213 |
| `malloc`: SQLite's 128 MiB page cache, the compilers' arenas, parsed schemas, zstd | 197 |
| The class-data archive, private because the JVM relocated it | 35 |
| Compiled code, stacks and the rest | 25 |

## Changes

Peaks with 111,000 small batches on a base of scale 0.1, in successive syncs of one process.

| Step | Peak, MB | Collector pauses per sync |
|---|---|---|
| Before | 602, 759 | |
| One `malloc` arena, and the archive at its preferred address | 528, 540, 540 | 2.3 s |
| Also keep 20% of the old generation free, not 40% (chosen) | 485, 489, 490 | 3.0 s |
| After small batches were packed by table, which lets all of them share one merge | 467, 484, 520 | 1.6 s |
| Also shrink the heap at once, and keep 15% free (rejected) | 456, 468, 520, 521 | 2.3 s |

- The growth in the second sync was a second page cache. SQLite had freed the first into one arena, and another
  thread allocated the next from the other. One arena cost nothing measurable: medians of 0.344 and 0.341 s against
  0.360 and 0.320 s for a sync at scale 0.02, on four cores.
- The unrelocated archive saves 20 MB by itself. It gives up the random address of the class metadata, so a depot,
  which listens on the network, keeps the default.
- `wide` now peaks at 414 MB. A one-shot sync needs about 35 MB less again, because it does without most of C2.
- Small batches remain at the limit. Their live heap reaches 160 MB: the encoded batches, 260 bytes of objects for
  each, and the packed rows. An application that embeds the driver chooses its own heap and allocator.
