# After the upgrade, a local trigger's REPLACE deleted the history that it appends to (fix34)

**Found by** an independent, model-run test of the fixes to local triggers.

**Symptom.** A trigger from 0.4.0 replaced a local parent and appended one child. The first merged UPDATE after the upgrade deleted all earlier children, without a warning.

**Cause.** `ActionlessTriggers` took each unconditional INSERT into the child table for a refill, which needs the action.

**Fix.** Such an INSERT counts only if the foreign key is UNIQUE, so that it cannot append. Other triggers keep the behaviour of 0.4.0, which deletes nothing, and are listed.

**Cost.** An upgraded site's trigger that refills several children still meets the old ones, as under 0.4.0, until it is created under another name. No change of format.

**Tests.** `upgrade/local_cascade_deletes_appended_history.py`, `LocalActionShapeTest.triggerOfEarlierReleaseKeepsChildrenThatItAppendsTo`.
