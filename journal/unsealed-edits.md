# Merging into a row with unsealed edits

**Problem.** An unsealed edit's timestamp is provisional: a corrected clock moves it back. A merge that
ran in between may have lost to the provisional timestamp and should win against the final one.

| Option | Why not |
|---|---|
| Skip the cells that have unsealed edits | The received value is gone when the edit moves behind it |
| Defer the whole row until sealing | Shows part of a remote transaction |
| Capture only keys, and read values when sealing | Cheapest capture, but a merge can overwrite the value first, and a batch could end only at the end of the outbox |
| Keep the merged row in its clock, and show its join with the unsealed edits | Chosen |

Invisible rows already keep their values in the clock, so this needs no second mechanism. It is sound
because an edit is always stamped after everything that its site had received: the table values that
the edit overwrote can never win again, so it does not matter that they are gone.

The alternatives were rejected by counterexample, not measured.

## Duplicates and forks

A restored site reuses sequence numbers, so applied batches are recorded by hash. That set must be
pruned. The first draft treated a predecessor as applied if its *sequence* was below the pruned one,
which would switch off ordering for thousands of batches of a site restored from an old backup. The
header now carries the predecessor's *clock*; a fork's new batches have new clocks, so they stay ordered.

That was still wrong. Simulator seed 103035 (1 of 40,000) pruned a clone's branch, and the per-site
watermark then vouched for an older batch of the *other* branch that had not arrived. No watermark can
describe a tree, so pruning now keeps 4 bytes of each hash.

## Snapshot catch-up is a merge

Replacing `data.db` would have to carry over unsent edits and local tables while applications hold the
file open. A snapshot's edited rows with their clocks are valid input to the join, so catch-up reads
them and runs the ordinary merge. It compares values even where the clocks are equal, because clones
can write different values at one timestamp.
