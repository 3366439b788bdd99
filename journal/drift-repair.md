# Repairing a replica whose capture was removed

## Problem

A tool that rebuilds a table drops its triggers, and later writes leave no edit. Row clocks hold
timestamps and no values, so the replica alone cannot say which rows changed.

## Options

| Option | Why not |
|---|---|
| Join again from a snapshot | Loses exactly the uncaptured writes. |
| Record every row as an edit | Overrides other sites' edits that have not arrived, and misses deletes of adopted rows. Kept as `--from-local-rows` for a site with no other replica. |
| Compare rows with another replica | Reads every edit that has not arrived as a local change, and reverts it. |
| Store a hash per row | Costs every write and adoption a scan, for a rare event. |
| **Compare rows and their clocks with another replica** | Chosen. Equal timestamps with different values prove a missed write. |

## Bug found

`RowRecoveryPropertyTest` (seed 130) diverged on the first version, which left a row alone whenever
the reference had a later insert or delete, expecting the merge to replace it. The merge trusts the
clock: where the clock already said "deleted", it did not delete a row that had been inserted without
capture. The repair now records every insert and delete that the site's own clock proves, and defers
to the reference only for a row that has no local clock. 2,000 seeds then passed.
