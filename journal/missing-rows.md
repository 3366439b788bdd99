# When an update waits for its row

[One scheduler](apply-pipeline.md) has since replaced these rules.

## Problem

A batch that updates an absent row must wait if the INSERT is in transit, and must apply if the row was deleted. Otherwise half of
a transaction shows (sync13). `run_load.py 91004 --seconds 120 --devices 5 --writer page --add-faults pin,power,restore_device`
reported that 27 times in one run before the changes below, and in neither of two runs after them.

## Choice

| Case | Evidence |
|---|---|
| A restored device's own edits | Its replaced log has the INSERT, so the restore merges it. Without the log, the edits wait |
| The updater has collected the INSERT's timestamp | The INSERT precedes the updater's horizon. The batch waits until the reader's completeness time passes that |
| A concurrent DELETE | An update now always names another site's INSERT that it saw. The added bytes were not measured |
| The inserter was restored and wrote again | Its applied clock proves nothing, so the row is looked up if the INSERT follows the reader's completeness time |

One dead depot stops the completeness time, which would hold every update of a collected, deleted row for ever. So such a batch
first fetches its row clocks, and a tombstone ends the wait.

Looking up every updated row would need no completeness time, but would add a query to most edits of a merge. It was not built.

## What failed

- Simulator seed 157 deadlocked: a batch awaited a deleted row whose tombstone a later DELETE hid, and that DELETE's batch needed the
  first. The first guess, an INSERT that was held later, did not end it. Any such DELETE at the source now ends the wait.
- Any held batch without edits counted as the report of a revoked write. Corrections and notices are such batches too, so recorded
  runs showed halves of the transactions of headquarters.
- Merging the log before a backup's edits were sealed again listed them as lost, although their replacers had seen them.

## What remains

Half of a transaction still shows if the INSERT is lost everywhere or was revoked. It can also show while the INSERT is in transit,
if that is older than the reader's completeness time and its timestamp is collected or its author was restored; or if its timestamp is
collected, and one absent row of the batch has a DELETE that the reader has not applied.
