# A merged overflow in a STRICT table blocked subscribed snapshots

**Found by** an independent, model-run test of earlier leads.

**Symptom.** No subscribed laptop could join or change its subscription.

**Cause.** `SubscriptionCopier` inserted the merged row into a table that was still STRICT.

**Fix.** It fills the table without the option, as a merge does, and then stores the original definition.

**Cost.** None.

**Tests.** `tests/system/partitions/strict_generated_value_blocks_subscribed_join.py`.
