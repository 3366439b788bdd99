# The first version

`e602d8dcc56884a7b13bb3e97bdcddf0730d5396` is the first commit on main with the demo, the scale-1 benchmark, the
README, the manual, the journal and `.ci/run`. It precedes the [merge optimizations](merge-speed.md), and is the
commit against which later ones are timed.

`mvn verify` failed there in two places: the snapshot export in `RunbookTest`, and a replay test's expected count,
which the next commit fixed. The earliest commit on which `.ci/run` was seen to pass in full, from a fresh clone, is
`a9400944cd28898c0a0e48f8af1cc5c8fbe35126`. It was not run on every commit in between.

## Against `79a014f`

The two commits ran alternately on an otherwise idle 32-core AMD EPYC virtual machine with JDK 17. Each run was
`./syncline bench reconnect --reuse-sites --repeats 1 --work-directory DIR`, with one directory per commit because
their formats differ. Every run is listed, in order, and each passed the contents check.

| Commit | Sync | Baseline | Ratio | Warm-up sync | Private memory |
|---|---|---|---|---|---|
| `e602d8d` | 5.21 s | 3.24 s | 1.61 | 10.24 s | 604 MB |
| `79a014f` | 4.65 s | 2.97 s | 1.57 | 7.03 s | 496 MB |
| `e602d8d` | 4.92 s | 3.26 s | 1.51 | 6.42 s | 597 MB |
| `79a014f` | 3.76 s | 3.31 s | 1.14 | 5.69 s | 494 MB |
| `e602d8d` | 5.21 s | 3.12 s | 1.67 | 6.04 s | 629 MB |
| `79a014f` | 4.00 s | 3.02 s | 1.32 | 4.97 s | 607 MB |

The median sync fell from 5.21 s to 4.00 s, by 23%, and the two ranges of times do not overlap. The ranges of
ratios do: the worst new run is above the best old one. Bytes per edit fell from 23.1 to 19.8, and the file grew
from 1.003x to 1.006x the plain one. Neither commit meets the target of 1.0x.
