# Review of the limits and changed tests of 0.4.0

A limit needs two histories that leave the same evidence however much Syncline records, or the same harm in plain SQLite.
A model-run review, independent of the authors, tried to break each proposed one. The rejected ones remain known issues.

| Rejected | Why |
|---|---|
| file56 | Clock anchors survive, and date the edit |
| file24 | The depot's later refusal tells the histories apart |
| file32 | The driver detects it, yet the other process's lost commit is not listed |
| admin6 | The ambiguity is real, but the remedy loses an edit of headquarters |
| clock9, with the driver | Only virtual machines pause, and virtualization can be recorded |
| clock44 | 0.3.0 moved that edit; this is the price of the fix of clock30 |
| local43 | Syncline itself discards the edit that tells the histories apart |
| local30 at a join, local34, rule15 under UNIQUE, repair22 with `--release` | No demonstration |
| repair54, sync45, conf12 on emptied sites | Headquarters, its base or a depot's log has the evidence, and is not asked |
| cap13 | The declarations could be refused |

It agreed to clock7 (with the rest of clock23), clock10, clock31, clock42, cap9, cap14, file36, file43, repair27, sync17 and sync30.
It also noted that a device's unsent edits still move back when the whole fleet steps back (clock41), and that a declared REPLACE in a table
that cascades to itself was never compared with SQLite (cap27).

## Tests that are still weaker than in 0.3.0

| Test | Gap |
|---|---|
| `DroppedValueChecker` | It uses the product's own rule for a late value |
| `EditAccounting` | It expects only values that headquarters also received after the drop. This change followed the review |
| `ClockMonitorTest` | It lost the cases of stored checks, and of a rebooted agreement followed by disagreement |
| `DifferentialTest` | It tolerates more uniqueness errors, and ignores the rows after them |
| `false_duplicate_rows.py`, `equal_sets_list_duplicate_rows.py` | They pass because the guess became a hint, which is still false there |

The new `RestoredSiteFuzzTest` exempts folded writes, which hides conf61. The per-cell bound in the simulator's `UnsealedEdits` was not reviewed.

## A fix that was undone

mig34 was fixed by keeping an added `NOT NULL DEFAULT` native and treating the copy as a transform. That replaced late NULLs by the default and held new writes
on older sites, so the reference model and `failing_transform_converges.py` failed. The removed code is in `9a96c3bc`.
