# Page size

Scattered edits dirty whole pages, so smaller pages should write fewer bytes to the WAL, at the cost of more frames,
deeper trees and a larger file. `bench reconnect --page-size N` generates the base at that size for both the sync
and its baseline. The machine was an otherwise idle 32-core AMD EPYC virtual machine with JDK 17.

| Page size | Sync | Baseline | Ratio | Checkpoint after the sync | Replica | Commit |
|---|---|---|---|---|---|---|
| 1,024 | 3.75 s | 2.37 s | 1.58 | 1.97 s | 2.14 GB | `d1e2db0` |
| 4,096 | 3.54, 3.17 s | 2.63, 2.63 s | 1.28 | 2.02, 1.81 s | 2.00 GB | `ef8a15c` |
| 4,096 | 4.65, 3.76, 4.00 s | 2.97, 3.31, 3.02 s | 1.32 | 2.15, 2.18, 1.89 s | 2.00 GB | `79a014f` |
| 8,192 | 3.83 s | 2.90 s | 1.32 | 1.73 s | 1.99 GB | `d1e2db0` |

The other two sizes ran once each, and not alternately with 4,096. Both syncs lie inside the range measured at 4,096,
so these runs show no gain from either, and would not detect a small one. With 1,024-byte pages the file is 7% larger.

The page size stays at SQLite's default of 4,096 bytes.
