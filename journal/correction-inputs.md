# The inputs of a correction

## Problem

A correction is the difference between the file's result on the shadow replica and what sites show. A shadow that lacks an edit of an
earlier run therefore undoes that edit's results on every site. Release 0.4.0 ran on whatever it had, and closed the shadow for good
after most faults. Eleven black-box scripts showed it.

## Decision

A run has every edit that the first run or a sent correction had. Every other late edit is queued or listed.

| Part | Class |
|---|---|
| The shadow starts as the rows of the dry run | `MigrationDryRun` |
| Without that file, headquarters holds what would spoil a copy | `PendingShadows` |
| Batches that were applied without being queued are read from the log: after the prompt, a snapshot or a replaced `data.db` | `RunInputs` |
| A notice before each correction names its inputs | `ShadowInputs` |
| A missing input or an error delays runs, with a warning | `Corrector` |

## Options that lost

| Option | Why not |
|---|---|
| Queue every batch from before the dry run | It needs a marker that a killed `migrate` leaves behind. The log is needed for snapshots anyway |
| Rebuild late edits from row clocks | Rows lack the writes that a correction or the new schema has replaced. They are good enough for the list |
| Wait for the first run's clocks, and nothing else | A generated history waited for ever for an envelope that only the lost headquarters had. Most lost edits do not concern the file, and a trial run shows that |
| Close the shadow after a timeout | A laptop that has the only copy of an edit can be offline for weeks. The operator can decide, by deleting the file |
| A new kind of batch for the input clocks | It would need feature level 5. Release 0.4.0 ignores a notice of a reserved author |

## Limits

- The log keeps 35 days. If `data.db` is replaced later than that after a migration, its further late edits are listed.
- A restored headquarters that lacks both a correction and its late edits does not know of either, and can send a correction without them. The next one after their arrival is right.
  This is corr70, which `OpenCorrectionBugTest` shows. That headquarters has the same files and messages as one that has lost nothing, so only a wait for every depot after each restore could prevent it. One dead depot would then stop the migration of every laptop with a late edit, so it was not implemented.
- The greatest clock of an author does not cover its other forks.
