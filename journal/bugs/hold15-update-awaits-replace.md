# An UPDATE waited for a REPLACE, and not for some DELETEs

**Found by** an independent, model-run test of the fixes of held edits, and by the cost that [the previous fix](replace-holds-edits-at-pinned-laptop.md) admits.

**Symptom.** An UPDATE of a row that a third site had saved with REPLACE was held until that REPLACE arrived; release 0.4.0 applied it. Conversely, an UPDATE of a
reinserted row showed on the earlier row if the second INSERT was held and the DELETE was in transit.

**Cause.** An UPDATE named only its row's INSERT, so the receiver guessed from what had arrived whether a DELETE preceded it.

**Fix.** From feature level 5 on, the UPDATE also names the latest DELETE in its author's row clock. It waits if that DELETE follows the receiver's row.
If the author has collected the DELETE, the announced cut decides.

**Cost.** Three bytes before compression for each updated row whose INSERT is named, and a timestamp more for one that was deleted before.

**What remains.**

- Below level 5 the two histories have equal batches, so the UPDATE waits, which splits no transaction.
- A pinned site that holds a DELETE and a new INSERT of the key holds the UPDATE too. The row is absent, as the merge rules define it.
- A DELETE that the author had not seen can arrive after the UPDATE, and hide the row until the REPLACE arrives. Each state is one that a serial order of the three transactions gives.
- An UPDATE whose INSERT is collected names nothing, and is applied to an earlier row without a check. A receiver that is over ten days behind can meet that.

**Tests.** `BatchSchedulerTest.appliesUpdateOfARowWhoseReplaceIsInTransit` and `holdsUpdateOfAReinsertedRowWhoseDeleteIsInTransit`.
